# A sequence committed twice around a paused rollback

The journal had admitted it, and an independent tester (a model) reproduced it. The caller of `retire_after_step` paused, a put with a sequence committed and retired, and the rollback then forgot that sequence.

**Cause.** The call repeated its first log times. Those exempt a later version, but nothing remembers when a retired one committed.

**Fix.** The call fails without effect once such a put has committed. New log times would instead retire puts that were acknowledged after the call began.

**Cost.** A call that is delayed by over a quarter of `failure_timeout` beside such puts raises `UnavailableError`.

**Test.** `test_sequence_commits_twice_around_a_paused_rollback.py`.
