# Nodes that a recovery did not reach

Found by an independent tester (a model). There were four faults, each with a test in `RecoveryTest`.

**A repeated incarnation.** A node that the recovered map lacked joined as incarnation 1 again, so an intact shard took
it for its crashed process. A join now starts at the generation's first incarnation.

**A permanent split.** After a recovery beside a majority that was only cut off, each side had declared the other dead,
and nobody made contact. The controller's leader now syncs with the abandoned nodes, one at a time, until they rejoin or
are removed.

**A wait for an unreachable node.** The coordinator waited for the answer of a node behind a cut link. A join after the
fence now counts as that answer, unless the node votes in a fenced shard.

**A wait for a failed founder.** The command waited for its whole timeout of 10 minutes. It now fails after two probes
that the founder's process does not answer. Whether this was the cause of the one hang in `../verified-replicas.md` is
unknown.
