# `StreamDataset.commit` hung at the exit and in a signal handler

**Found by:** An independent tester (a model).

**Symptom:** A generator that commits in its `finally` hung when the interpreter closed it. A signal handler that commits hung rarely.

**Cause:** The first version of [the dataset's steps](../dataset-steps.md) also ran a commit in a thread. No new thread runs during finalization, and that thread needed a lock which the interrupted one held.

**Fix:** A commit uses no thread. It computes its changes first, and applies them without a call in between, so a handler can neither interrupt nor repeat them. Where no thread can start, a step runs in the calling thread.

**Cost:** None known.

**Test:** `tests/regressions/clients/test_commit_in_a_signal_handler_or_at_exit_hangs.py`.
