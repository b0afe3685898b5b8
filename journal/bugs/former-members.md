# Closed and ended members took names

Found by an independent tester (a model). A previous node registered a closed member again. An ended member took half of
the names after `reopen_stream`.

**Cause.** A superseded registration was repeated for ever, and an ended one stayed.

**Fix.** A superseded channel stops. An ended member leaves once it holds nothing unacknowledged, or receives another
event.

**Cost.** After a reopening, what an ended member still processes can reach a second member.

**Test.** `SubscriptionTest.PreviousNodeDoesNotRegisterAClosedMemberAgain`, `test_ended_member.py`.
