# The next stage's share of the copy limit

`FaultPairTest` deadlocked in full spaces with 128 copies per node, after one disk and then a rack had failed (seeds 859, 17017 and
56749 of commit 64ac383). A trace of each admission showed two causes.

- Repair and regeneration of the input stopped at 124 copies. That is enough for one output, but an output with `keep_last=4` needs
  five copies before its first version retires, and repair of the small streams took up to four more. An acknowledgement need not
  free a copy on a node that can take a durable output.
- The output stream itself left min(3, *S*/3) copies free, and was refused at 126 of 128. That term exists because free bytes are
  split between two tiers, which does not apply to copies.

The runs used the seeds up to 70,000 that have the two combinations of those seeds. A time limit ended each run.

| Change | Deadlocks |
| --- | --- |
| None | 3 of 237, the three known seeds |
| Repair and regeneration leave min(3*S*/32, 16) copies | 3 of 244, other seeds, each refused at 126. The guess that this was the whole cause was wrong. |
| Also, a stream leaves at most max(*S*/8, 1) copies (chosen) | 0 of 302, including those six |

The cost is up to six fewer repaired copies on a full node with a limit of 128, and none from about 600.

The reserve is still not derived from the next stage's retention, which the store does not know. An output stream that retains more
than its input leaves free, in copies or in bytes, can still deadlock. A reservation computed from the stream settings would close that.
