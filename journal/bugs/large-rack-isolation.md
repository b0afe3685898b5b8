# A large rack did not notice that it was cut off

Found by an independent tester (a model). With racks of 10, 1 and 1 nodes, reads in the cut-off large rack raised
`LostError` and advised `recover`.

**Cause.** The isolation verdict counts domains, but the condition that starts its probes counted nodes and links.

**Fix.** A node also probes when at least half of the other domains are mostly suspect. I rejected probing whenever a
group's quorum is suspect: in an overloaded space that would make every node send 12 syncs every 400 ms.

**Cost.** None measured.

**Tests.** `test_large_rack_partition.py`, `FailureDetectionTest.ALargeDomainNoticesThatTheSmallOnesAreSilent`.
