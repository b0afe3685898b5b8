# Elections split their votes while the voters' disks were slow

Found by `test_versions_are_protected_when_status_counts_them_so`, which slows every log. In some repetitions a shard had no leader for 20 s after its leader was killed.

**Cause.** A member that granted a pre-vote postponed its own attempt by one heartbeat interval. The candidate asks for votes only after its sync.
If that took longer, the member stood in the same term, and so did the others in turn.

**Fix.** That delay, the candidate's own timeout and the timeout after a vote follow the member's last write: three times its duration, for up to 16 election timeouts.
Only timers change, and only if a write took over a third of the heartbeat interval.

Simulated failover with the default timeouts, over 600 seeds, with each write taking between half of the latency and all of it:

| Latency | Median before | Longest before | Median now | Longest now |
| --- | --- | --- | --- | --- |
| 20 ms | 0.5 s | 0.5 s | 0.5 s | 0.5 s |
| 150 ms | 1.0 s | 5.5 s | 1.0 s | 1.9 s |
| 800 ms | 19 s | over 60 s | 3.6 to 4.7 s | 8 s |
| 2 s | over 60 s | over 60 s | 9 to 11 s | 19 s |

**Cost.** If a candidate fails after a slow write, the next one stands up to 6.4 s later. An idle group keeps its estimate until its next write.

**Test.** `SlowElectionTest.FailoverTakesOnlyAFewSyncs`.
