# New seeds of the fault pairs

| Build | Seeds | Failures |
| --- | --- | --- |
| "Destroy the logger after its thread has been joined" | About 13,500 from 100001 | About 1 in 330 broke I4, three hung or lost a version after a cold start ([both fixed](undecided-offers.md)); 101983 and 104533 deadlocked a full space; 106376, 112556 |
| "Offer an unreadable copy again every hour" | Those failures again, and about 11,300 from 114001 | 112556, 121880 |

A change of the code changes what a seed does, so an earlier failure that passes now proves little by itself.

**106376 and 112556** combine an undetected disk fault, a drain and a failure, so two of a version's copies fail together. A trace of the oracle
showed that it still counted a third copy that no shard listed at the failure, and therefore did not record the version as destroyed. The oracle is unchanged.

**121880** loses power 5 ms after a drain begins, and the only replica of a version is deleted. It was not traced. The timing fits
the window that remains in a move: the target fails after it has confirmed its copy. The oracle used to exempt that case for versions with lineage.
