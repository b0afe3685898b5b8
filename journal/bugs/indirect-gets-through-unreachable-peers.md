# A get chose peers that its node could not reach

Found by an independent tester (a model). A node of six could not reach both holders and one other node. At least 1% of 900
concurrent gets timed out after 30 s, although a path existed.

**Cause.** `IndirectFetcher` asked a random peer to fetch the version, and waited the failure timeout for one behind a cut
link. Each attempt chose again, so some gets chose such a peer every time.

**Fix.** It probes the peers in a random order, one more every 100 ms, and asks the first that answers. Probing all at once
would always choose the fastest peer, even one that cannot reach the holders either.

**Cost.** One more round trip for each indirect get.

**Not changed.** A peer that answers, but cannot reach the holders, still costs one attempt. Nodes of the reader's own failure
domain are not tried.

**Test.** `tests/regressions/cluster/test_get_across_cut_links.py`, which timed out without the fix.
