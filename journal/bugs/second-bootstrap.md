# A shard that had lost all its logs started again, and reused version numbers

Power losses in the Raft simulator broke safety in 906 of 2,000 seeds ([logs in RAM](../spill-directory.md#consumed-logs-in-the-consensus-simulator)). Its first voter
calls `Bootstrap` at every start, which is safe only while one voter of the initial configuration has a log. That looked like an artefact, because a node bootstraps a
shard only from a map that is not ready, and clients are served only from a ready one.

**Cause.** A node did not check that such a map was current. A restarted node takes its first map from any peer, and a peer that was cut off during `init` still has the initial one.
If every voter of a shard had lost its log, they created it anew. The space looked healthy, `recover` found nothing, and the next put got version 1 again. That needs more than `f`
failures, but P5 promises errors then. A `recover` from the initial map never finished, because it took a node in a space that is not ready for one that has not joined.

**Fix.** Only a process that the map lists bootstraps a shard, since that map is newer than any log that its node has lost. None does after a recovery, and a ready map cancels a pending bootstrap.

**What remains.** A first voter that is cut off from `init` until all other voters of its shard have lost their logs, and then reaches them before any node with a newer map. Closing that
needs every voter to have the map before it votes, which would add an election attempt to every `init`.

**Tests.** `SecondBootstrapTest`, `PlacementOfABootstrappedGroupCancelsBootstrap`.
