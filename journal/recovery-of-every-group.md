# A recovery of every group undid stream changes

Documented as a limit, and reproduced by an independent tester (a model). A consumer group was added while one voter was
stopped. After a recovery from that voter, versions retired before the group had consumed them.

**Cause.** No surviving log had the change.

**Fix.** The controller's leader saves the streams in the space directory after each change, and the recovery takes the
newest table. The call does not wait for that write, because a hung space directory must stop nothing. A change just
before the crash, or one saved on another host's separate space directory, can therefore still be undone, and `recover`
says so.

**Cost.** One synced file write per batch of stream changes.

**Test.** `test_recover_keeps_stream_settings.py`.
