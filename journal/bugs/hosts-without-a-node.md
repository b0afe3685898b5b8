# `rostrum run` missed the death of a host without a node

Documented as a limit. The other ranks waited for the dead one until Slurm noticed, or for ever without Slurm.

**Cause.** Only the deaths of nodes ended a run.

**Fix.** Once a TCP client has put in a run, its node shortens the keepalive interval of that connection and reads the time since the
host's last segment from `TCP_INFO`. After 12 intervals it tells the controller's leader, which `run` polls. The kernel answers the probes, so a
paused rank does not count; heartbeats of the client would have taken it for dead. The client's hello has its host name, because
a next run that started on the dead host would use up the attempts. Only the next run avoids it, since nothing reports its return.

**Two regressions of the first version.** An independent tester (a model) saw it restart healthy stages. A rank whose link to its node was
cut continued through another node, while the first reported it. `run` now connects to the client's address and port, and takes a refusal for
a live host. Looking for a newer session of that client would miss a rank that computes, and so has not changed its node yet. And a paused rank
with a closed window gets no keepalive probes, but window probes that are soon over 12 s apart. Silence now also needs three unanswered ones.

**Firewalls that reject.** Another tester (a model) showed that the error number does not say who answered: firewalld on a live host gives
`EHOSTUNREACH`, and a firewall in front of a dead one `ECONNREFUSED`. `run` now reads the sender of the ICMP error from the socket's error queue.
`test_only_the_icmp_error_of_the_host_is_an_answer` has both cases. A firewall that forges a TCP reset still passes for the host.

**Local errors.** A code review suspected that a probe which cannot create its socket counts as a dead host. With the link between a rank and its node cut, and `run` at its
limit of descriptors, it did restart a healthy stage. Now only an error of the routing table or the firewall counts; after any other, the next poll probes again. A dead host
therefore goes unnoticed while the shortage lasts. `test_rank_whose_link_to_its_node_is_cut_keeps_its_run[False]` failed before.

**A second bug**, from a code review: after any failure, `mpirun` got the hosts of the space, also those outside its job, and failed in every
attempt. It now gets the hosts of the job without the failed ones.

**Cost.** One keepalive probe a second for each idle TCP writer. A link between a writer and its node that stays cut for 12 s
restarts a healthy stage if `run` cannot reach that host either, as on the node's own host or behind a firewall that drops packets or rejects them on the way.

**What remains.** A host is not watched before its first put of the run, or while it has no connection. If a paused rank's window is closed,
three probes take up to 6 minutes (98 s after a pause of 15 s), which is an expected failure. Without that count, `run` would restart a paused
rank whenever a firewall blocks its own probe, so the count stays.

**Test.** `test_run_with_hosts_without_a_node.py`. The cases of a death, of `srun` and of `mpirun` failed before the fix. Those of a cut link and of
a paused rank failed with its first version. That of a host without a put is an expected failure.
