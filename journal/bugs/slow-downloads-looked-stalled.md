# A member with a plain loop held 20 events that no poll had returned

Found by an independent tester (a model). With more large versions waiting than its node's RAM held, a member on a slow link took nearly all of
them, and the backlog lasted 38 s beside three idle members.

**Cause.** The client took 50 ms without a whole chunk for a stalled download, and polled for another event. That download shared the link, and looked
stalled too. A second load from one source counted as stalled at once, so the events came at the rate of polls.

**Fix.** Any byte from the socket is progress. Beside two loads, a member polls only once all loads have been silent for the suspicion timeout, which
covers a retransmission and a holder's disk.

**Rejected.** A stall timeout of 1 s for members passed the reproduction. But a link below a chunk per second still collected events, a poll exceeded its
timeout by that second, and one silent holder delayed every other name by it.

**Cost.** With two silent holders at once, a member's other names wait 400 ms instead of 50.

**Result.** At most 2 events held, and a drain of 3.3 s.

**Test.** `test_local_member_holds_events_that_it_has_not_received.py`.
