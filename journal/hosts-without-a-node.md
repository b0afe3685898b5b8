# `rostrum run` missed the death of a host without a node

Documented as a limit. The other ranks waited for the dead one until Slurm noticed, or for ever without Slurm.

**Cause.** Only the deaths of nodes ended a run.

**Fix.** Once a TCP client has put in a run, its node shortens the keepalive interval of that connection and reads the time since the
host's last segment from `TCP_INFO`. After 12 intervals it tells the controller's leader, which `run` polls. The kernel answers the probes, so a
paused rank does not count; heartbeats of the client would have taken it for dead. The client's hello has its host name, because
a next run that started on the dead host would use up the attempts. Only the next run avoids it, since nothing reports its return.

**A second bug**, from a code review: after any failure, `mpirun` got the hosts of the space, also those outside its job, and failed in every
attempt. It now gets the hosts of the job without the failed ones.

**Cost.** One keepalive probe a second for each idle TCP writer. A link between a writer and its node that stays cut for 12 s
restarts the stage, although the client could have continued through another node.

**What remains.** A host is not watched before its first put of the run, or while it has no connection.

**Test.** `test_run_with_hosts_without_a_node.py`. The cases of a death, of `srun` and of `mpirun` failed before the fix. That of a host
without a put is an expected failure.
