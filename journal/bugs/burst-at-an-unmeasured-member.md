# A burst waited for a member whose link was never measured

`test_group_drains` starts 32 puts of 8 MB at once, for two members, one behind 8 MB/s. In 9 of 30 runs, about 20 of the puts waited for that link, for up to 23 s.

**Wrong guess.** Short puts set no reference rate, and noisy trials made the slow link look full. A trace of every action showed a reference of 290 to 720 MB/s before the first trial.

**Cause.** Three conditions held the hedge back. The traces showed the first two.

| Condition | Change |
| --- | --- |
| A trial was rejected if the node's other puts reached a third of its rate, as if the node's own link were full. They did, towards the fast member, so trials 20 to 200 times as fast as their target failed. | Removed. A trial shares that link with the other puts, so its speed is evidence enough. |
| Two rejected trials use up the budget, which only the beginning of a put renewed. All 32 had begun, so no trial followed. | The budget grows as targets receive bytes. |
| Without a fast member, the slow link is its own reference. A trial confirmed that only if one object alone took 0.4 s. | All the node's pending puts count. |

With these, 3 of 40 runs still had a put of 4 to 7 s: the producer's node was half full, and the client [uploaded to the slow member](slow-replica-target.md#puts-without-a-local-copy).
With that fixed too, the last put of the slowest runs among 24 ended after 0.5 to 1.7 s. `FastTrialBesideOtherPutsOfTheNodeIsAccepted` fails without the first change, and `BurstDoesNotWaitForTheOnlyConsumerOfItsNode` without the third.

**Open.** The test also awaits the deliveries, which usually took 2 to 4 s, and over 10 s in 2 of 40 runs whose puts had all ended after 0.6 s. The slow member's node gives its names away, and its
messages presumably wait behind the chunks of some 20 reads. It was later seen in 1 of 29 runs at load averages of 400 to 900, and is still not traced.
A limit of 10 s on a real clock measured the machine, so the test now only requires that the group drains. `BurstLeavesAMemberWhoseSlowLinkIsUnmeasured` has that limit in simulated time, where the burst takes 0.36 s.
