# A rack's failure stopped 1,000 nodes on one machine

Found by an independent tester (a model). After a rack of 40 froze, about 30 healthy nodes stayed suspect and no shard
answered. Release 0.1 recovered in 9 s.

**Cause, from reading.** Repair makes every node wait for every shard's leader. Each waiting node probed that leader,
and had two witnesses probe it when a reply was 5 ms late. That overloads the thread that sends the leader's heartbeats.
The suspicion then deposed the leader although its followers still heard from it, and every node polled and probed all
five voters. Eight shards have 40 voters, which fits the number of suspects.

**Fix.** Only the announced leader is watched, by about 32 nodes. A node stops probing while delays or a refutation have
raised its timeout above 200 ms. Followers depose a suspect leader only after 40 ms of silence. In a large space, nodes
poll the other voters at intervals that grow with the node count.

**Cost.** For 20 s after a refutation or a delay of 67 ms, and for a leader that none of its 32 watchers is waiting for,
a silent failure is detected by heartbeats, after 400 ms.

**Test.** `PeerProberTest.TheLoadOnTheVotersOfALeaderlessShardIsBounded`.

**At scale.** In one run with 1,000 nodes, the suspicions ended 12 s after the freeze, and the space recovered. Afterwards,
while the nodes were killed one after another, 15 to 30 healthy ones stayed suspect, and the load reached 1,700 for three
minutes. That was not traced. Each report is still flooded to every node, with only 10 ms of batching.
