# One nack of an old event repeated the events of other names

Found by an independent tester (a model). A member held 67,000 events and nacked the first. Another member received over 30,000
events of other names.

**Cause.** The node no longer tracked the event, and the client added it again through a resumption.

**Wrong guess.** That a resumption costs only time. The leaders move the member's names before it has registered again.

**Fix.** The next report carries the event, and the running feed restores it. It takes a withdrawn id, since an unread poll reply may have the next new one.

**Cost.** Such a nack takes effect with the next poll, as before.

**Test.** `UntrackedEventTest`, `test_nack_of_an_untracked_event_repeats_other_names.py`.
