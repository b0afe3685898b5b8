# A commit in flight exceeded `max_bytes`

Found by an independent tester (a model). The history checker had excused it. In the simulator, a commit that
was delayed for 2.5 s while the ledger's leader crashed applied beside a put that the new leader had admitted.

**Cause.** Charges are soft state, and a commit did not say which ledger had granted its charge.

**Fix.** Each shard's leader issues a random token to each ledger, and treats a commit with any other token as
uncharged; its coordinator then asks for a new charge. A ledger renews the tokens before its first grant, and
one shard's when a charge expires. The renewal waits for the proposed commits, so the next usage query counts
them. The ledger then confirms its own leadership, so a deposed one cannot use a newer token. I rejected
logging the ledger's term: it needs replicated state, and does not cover expired charges. The checker's excuse
is gone. The release of a charge is now a call, so it is forwarded across a cut link.

**Cost.** One log entry per shard and renewal, one reply per put, and a retry of 0.1 to 0.4 s for the first
puts with a quota after a change of leader.

**Test.** `DisjointShardsQuotaTest.CommitInFlightDuringALeaderChangeDoesNotExceedTheQuota`,
`tests/regressions/capacity/test_quota_across_cut_link.py`. No test forces the expiry case.

**A regression of that fix.** An independent tester (a model) showed that no put with a quota committed while log syncs took
0.9 s. The renewal was resent, the duplicate replaced the token, and the ledger took the first reply. A renewal now has an
id, and its repetition gets the same token. `QuotaTest.PutCommitsAlthoughSlowLogsMakeTheQuotaTableRepeatItsRequests` shows it.
