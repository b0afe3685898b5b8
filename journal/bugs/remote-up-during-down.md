# `up --hostfile` waited for its whole timeout during a `down`

Found by an independent tester (a model). Nodes that still answered during their flush counted as running, and nothing noticed their exit.

**Fix.** The remote launcher checks the process records of running nodes too, as the local one does. `up` then fails at once, says that the previous
process has exited, and a second `up` works. It costs one file read per running node and poll.

**SIGKILL.** A flushing node that is killed leaves its record unchanged, which only its host can notice. `up --hostfile` therefore repeats the launch every 5 s
on the hosts whose node did not answer and still has its previous record. `up --slurm` does not, because each launch is a job step.

**Test.** `test_remote_up_during_flush.py`. Both cases timed out without their fixes.
