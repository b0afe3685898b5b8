# `up --hostfile` waited for its whole timeout during a `down`

Found by an independent tester (a model). Nodes that still answered during their flush counted as running, and nothing noticed their exit.

**Fix.** The remote launcher checks the process records of running nodes too, as the local one does. `up` then fails at once, says that the previous
process has exited, and a second `up` works. It costs one file read per running node and poll.

**Open.** A flushing node that gets SIGKILL leaves its record unchanged, so `up` still waits for its timeout. Noticing that needs another launch on the host; no fix was tried.

**Test.** `test_remote_up_during_flush.py`. Its first case timed out without the fix, and the second is an expected failure.
