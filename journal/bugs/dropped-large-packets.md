# A port that dropped large packets stalled healthy hosts

Found by an independent tester (a model). With one port dropping packets over 1,500 bytes, its node kept its
leaderships, its group's names and its replicas. Calls on healthy hosts timed out, and `status` was clean.

**Cause.** Only small messages decided suspicion.

**Fix.** Each node tests its own link with a padded probe, and quarantines itself if, for three rounds, peers
with working links answer only its small probes. The other nodes then see an ordinary failure. Padded
heartbeats were rejected: a dropped segment blocks the whole connection, congestion would evict nodes, and a
fault of every port would stop the calls that still work. That case is reported in `status` instead.

**Cost.** One connection and 18 KiB per node every 4 s. The three reported cases pass; calls stall for about
10 s. A limit above 9,216 bytes is not detected. `status` shows the node as
dead, and only its log has the cause.

**A fault on one path only.** It was tried between a client's node and a shard's leader, the controller's leader, one of two holders and
the only holder; between a leader and a follower; and between a TCP client and its node. The handling of cut links let every call
succeed within 5.2 s, except a get of 3 MB from the only holder: that holder answered the small probe, so no other node was asked
to fetch the version. After two failed reads the probe now requests 9 KiB. Padding the first one would block a connection and add
copies whenever a read fails in congestion.

**Test.** `test_dropped_large_packets.py`. Its case of one path failed before that change.
