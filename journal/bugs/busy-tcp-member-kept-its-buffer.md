# A busy TCP member kept its buffer

Found by an independent tester (a model). After a stall of 0.25 s, 11 tasks waited in one client beside an idle member.

**Cause.** The client gave nothing back if any buffered event had begun to load.

**Fix.** It cancels the loads and gives the events back. The second time, it waits for 10 s without a poll instead of 0.2 s, or a
member with short polls would never finish a slow download.

**Cost.** Such a download is repeated once.

**Test.** `test_busy_tcp_member_keeps_tasks_that_it_has_not_received.py`.
