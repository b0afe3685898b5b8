# A burst waited for a member whose link was never measured

`test_group_drains` starts 32 puts of 8 MB at once, for two members, one behind 8 MB/s. In 9 of 30 runs, about 20 of the puts waited for that link, for up to 23 s.

**Wrong guess.** Short puts set no reference rate, and noisy trials made the slow link look full. A trace of every action showed a reference of 290 to 720 MB/s before the first trial.

**Cause.** Three conditions held the hedge back. The traces showed the first two.

| Condition | Change |
| --- | --- |
| A trial was rejected if the node's other puts reached a third of its rate, as if the node's own link were full. They did, towards the fast member, so trials 20 to 200 times as fast as their target failed. | Removed. A trial shares that link with the other puts, so its speed is evidence enough. |
| Two rejected trials use up the budget, which only the beginning of a put renewed. All 32 had begun, so no trial followed. | The budget grows as targets receive bytes. |
| Without a fast member, the slow link is its own reference. A trial confirmed that only if one object alone took 0.4 s. | All the node's pending puts count. |

The puts of the test now end within 0.6 to 1.4 s. `FastTrialBesideOtherPutsOfTheNodeIsAccepted` fails without the first change, and `BurstDoesNotWaitForTheOnlyConsumerOfItsNode` without the third.
