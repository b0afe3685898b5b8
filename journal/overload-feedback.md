# False suspicions and elections sustained an overload

Found by a run of 200 nodes on one machine: 5 racks, 16 shards, 2 MB/s links, and 6,000 objects of 250 kB. A rack of 40
froze while each of the other 160 nodes put and got one object about every second, with 30 s timeouts. Other work kept
the machine's load average at 120 to 360 on 32 cores, so the runs differ in more than the code. Each row is one run.

| Code | Shard elections | Calls | Failed | 99th percentile | Longest | Protected again by |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 87 | 4,856 | 0 | 12.7 s | 17.1 s | 24 s |
| Longer report and election timeouts | 66 | 6,218 | 1 | 17.0 s | 30.1 s | 47 s |
| Longer resend timeouts too | 36 | 5,648 | 0 | 7.0 s | 8.7 s | 18 s |
| The same, at a load average of 340 | 28 | 4,776 | 0 | 6.1 s | 9.2 s | 22 s |
| The same, with one node killed per second instead | 4 | 17,286 | 0 | 0.5 s | 1.4 s | |

No version was lost, and no healthy node was declared dead. In the last run, `status` never showed a healthy node as
suspect. The run with 1,000 nodes of `bugs/suspicion-storm.md` was not repeated.

**Cause, from the logs and from reading.** Repair and new connections delayed event loops by hundreds of milliseconds,
which caused suspicions and elections. After 0.8 s, each waiting call also went to every follower, and then through each
of them, which added load and connections.

**Fix.** In a space of 32 or more nodes, two separate false suspicions quadruple the timeouts of reports, elections and
resends for 20 s, and suspend transfers to preferred leaders. Without the resends, this did not help.

**Cost.** Meanwhile, a silent node is suspect after 1.6 s and dead after 5.2 s.

**Test.** `FailureDetectionTest.RepeatedFalseSuspicionsLengthenTheTimeoutsTemporarily`.

## Related reports

- An earlier check saw calls return over 20 s after their timeout, at a load average of 310. Of the 38,784 calls above, one
  reached its timeout, and returned 0.1 s after it. The late returns were not reproduced.
- One `recover --accept-loss` once hung for 300 s (`verified-replicas.md`). One more run of the recovery tests, on the same
  overloaded machine, did not reproduce it. Nothing else was tried.
- A repair target that fails for a network error raises the other nodes' reserves until it succeeds again. No put above got
  backpressure, and reserving too little would block repair, so that is unchanged.
- An overflow move that times out does not cancel its fetch. That is unchanged: from reading, a link below the assumed
  8 MB/s could otherwise finish no large move.

## One false suspicion slowed every node

Every node saw each refutation, and suspended all its probes for 20 s; two refutations within 8 s quadrupled every timeout. At one false suspicion per node and day, that is 37% of the time at 2,000 nodes.
The back-off is now per peer. A node lengthens the timeout of all peers only for its own delays, or for late replies of two peers. An overload takes a fiftieth of the nodes, of which one burst
supplies at most half, so the return of a rack is none.

Simulated, 1,000 nodes, a silent node that a request waits for (`PeerProberTest.FalseSuspicionsElsewhereDoNotDelayDetectionAmongAThousandNodes`): suspect after 50.2 ms without false suspicions, and after
50.3 ms following five of other nodes within 3 s. The earlier rules leave that case to the quadrupled heartbeat timeout of 1.6 s.
