# Frequent rollbacks keep a member's names from moving

Found by an independent tester (a model). With a rollback every second, a lagging member kept all its names while others were idle. This is open.
Nothing is lost. It needs a member that acknowledges a version only after it has received the next: new members got their
first events after 12 s without rollbacks, and none within 28 s with them. With prompt acknowledgements they got them at once in both cases.

**Cause.** Such a name moves after four refused handovers and a pause of 10 s. After a rollback each member registers again, which
discards the target, the refusals and the pause of each of its names.

**Option, not built.** A registration could keep the assignments of the one that it replaces. They refer to the old `Subscriber`, and
a pause also depends on its pending releases and its poll count, so those would have to move too.

**Test.** `test_new_members_receive_a_share_during_rollbacks` is expected to fail.
