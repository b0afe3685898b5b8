# A download failed as retired between two of its requests

Found by an independent tester (a model). On a node without free RAM, a get raised `RetiredError` after it had
received megabytes. Reading the code found a second case: concurrent gets of one TCP client.

**Cause.** A holder kept a retired copy only for the requests that were running. A download in segments makes dozens of them,
some through relays that first have to fetch. Concurrent gets share three helper threads, so one of them
requests its ranges one after another. The same gap followed the read of an array's header, and a change of holder.

**Fix.** The client takes a lease on every holder's copy, renews it from its interruption check,
and ends it with the get. The notices go through its node, so they need no connection to the holders, and nothing waits for them.

| Option | Verdict |
| --- | --- |
| Holders keep a copy for some seconds after each request | No time suffices for a slow client, and every consumed version would hold its capacity that long. |
| A pin of the session, as for a view | A paused client would hold capacity on other nodes without a limit. |
| A lease with an explicit end | Chosen. |

A tester (a model) broke the first version, which leased only objects of 2 MiB or more, and only for one attempt. An array's header is a
request of its own at any size. An attempt also ends when the client returns to its own node, or stalls on a very slow link, and the next lookup said
"retired". A get now keeps its lease through that lookup, and then tries the leased holders twice more. If both holders are silent, that delays its restart by about 4 s.

Another tester (a model) showed that these attempts delayed a client that reaches no holder: with a new version twice a second, its node fetched
the object after 22 s instead of 5 s. They now require that a chunk's header has arrived (`test_get_without_bytes_skips_the_leased_attempts`).

**A lease that expired with its session.** On a link of 200 kB/s, 5 of 9 gets still failed: the pings queued behind the chunks, the session
failed, and the lease expired before the last attempt. The same followed the death of the client's node. Renewing only through a new session cannot cover the slow link, where
a handshake outlasts its timeout. So a failed connection keeps its socket open for the lease, and its node still forwards the notices. They also go through the client's next node,
and continue during the lookup between two attempts. A download does not wait on its session, so each renewal pings the node, and four intervals without a reply end that session.
`test_lease_survives_the_failure_of_the_node` and the 200 kB/s case failed before.

**What remains.** The get restarts if the version retires while the client is paused or reaches no node for `failure_timeout`, or
while its node cannot reach the holders. A read of a part cannot repeat an attempt after the retirement, because it
needs the chunk checksums from a listed copy. A subscription does not repeat one either.

**Cost.** Two notices to the node and to each holder per download, and one more and a ping every 400 ms. A killed or paused client keeps
a retired copy for up to 4.4 s.

**Test.** `tests/regressions/capacity/test_retirement_during_relayed_get.py`. Without the fix, the first test failed in 3 of 6 runs,
and the one with concurrent gets in 5 of 5. The third shows that a lease expires. `test_retirement_between_attempts.py` has the cases that broke the first version.
