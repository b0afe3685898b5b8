# New seeds of the fault pairs

| Build | Seeds | Failures |
| --- | --- | --- |
| "Destroy the logger after its thread has been joined" | About 13,500 from 100001 | About 1 in 330 broke I4, three hung or lost a version after a cold start ([both fixed](bugs/undecided-offers.md)); 101983 and 104533 deadlocked a full space; 106376, 112556 |
| "Offer an unreadable copy again every hour" | Those failures again, and about 11,300 from 114001 | 112556, 121880 |

A change of the code changes what a seed does, so an earlier failure that passes now proves little by itself.

**106376 and 112556** combine an undetected disk fault, a drain and a failure, so two of a version's copies fail together. A trace of the oracle
showed that it still counted a third copy that no shard listed at the failure, and therefore did not record the version as destroyed. The oracle is unchanged.

In 112556, the drain's move committed, the new holder's rack lost power, and the source received its drop 4 ms later. The third holder's header had been damaged
0.4 s before, and its copy had left RAM.

**121880** was traced on that build, with a log of every offer, drop and deletion:

| Time (s) | Event |
| --- | --- |
| 3639.2099 | The drain of n2 has copied a version with lineage and one replica to n3. The move commits. |
| 3639.2123 | n2 receives its drop, and asks whether n3 is running. |
| 3639.2126 | n3 loses power. Its answer arrives just afterwards, and n2 deletes its copy. |
| 3639.5411 | The shard refuses as surplus a copy that n5 fetched for the same move before a change of leader. |

n3 failed while its answer was in transit, which no exchange excludes, and which equals a failure just after the move. The version kept its
lineage, so no promise was broken. The oracle reports both seeds because a deletion that was decided before the failure takes effect after it.
An exemption for that would also hide [the bug of a move](bugs/move-of-a-sole-replica.md), so the oracle stays as it is, and about one seed in
10,000 needs such a trace.

The trace also showed that the drain finished within half a second, which is less than the source's check can take. That was
[a real loss](bugs/move-of-a-sole-replica.md#a-drain-ended-before-that-check) in another order of events.

**Later runs.** 24,358 further seeds between 200001 and 226000 passed: 3,981 on b716ccc, 8,099 on 272a8c1 and 12,278 on 5236ed3.
