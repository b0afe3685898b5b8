# Status stopped counting a version as lost before it had returned

Found by `test_new_subscription_receives_the_version_and_retires_it`, once, under load. Status showed no lost
version, but `list_unacknowledged` still omitted the skipped one.

**Cause.** A holder's join expires the loss verdict, so that reads wait for it. Status followed the verdict, but the
version returns to its groups only when the holder has offered its replica.

**Fix.** Status counts the version as lost until it has a live replica, as in 0.2. Listing the version earlier was
rejected: a dataset would wait for a sample that it has already skipped.

**Cost.** A read can wait for a version that status counts as lost.

**Test.** That test, and the shard's unit test of an expired verdict.
