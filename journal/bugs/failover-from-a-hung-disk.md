# Calls waited 10 s for one hung disk

Found by a code review. A get took 10.06 s in the simulator although another replica was healthy.

**Cause.** The only timeout was the one that declares the disk stalled, and a holder that waits for its disk
still answers.

**Fix.** A read for a caller, and a write of a copy that is filled on disk, fail once nothing of their kind
has finished for 1 s. A fixed limit would make a slow disk's only replica unreadable, so it is at least four
times the worst recent latency, and grows with the object.

The sync of a durable put's local copy is hedged instead: once any disk operation exceeds that limit, the put adds a
target, and takes whichever claim comes first. Failing the sync would have failed puts on a slow disk in a space without a spare
domain. The hedge may be in the node's own domain, so the submitted claims now exclude that domain if the local copy wins.
`test_durable_put_leaves_a_hung_local_disk` was an expected failure before.

**Cost.** A pause of the disk of over 1 s can repeat a transfer, and suspends spill until the next probe. It sends
one more replica of each durable put that it delays.

**Test.** `NodeFaultTest.GetLeavesAHungLocalDiskForAnotherReplica`,
`DiskFaultTest.RetrySucceedsOnADiskThatIsOnlySlow`,
`tests/regressions/capacity/test_failover_from_hung_disk.py`.

**Combined faults.** Unreleased work had failed once with slow parts, a hung disk and failures together. I ran the
random-fault workload with a starved CPU, a pausing disk or a hung disk beside a pause, kill, wipe or partition. Two runs
of 100 s passed the history checker. They had no slow links.
