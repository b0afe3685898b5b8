# Samples in the replay window were acknowledged

**Found by:** An independent tester (a model).

**Symptom:** With a backlog longer than the window, a commit retired samples that were still among
the last `window`.

**Cause:** The window advanced when a round of 64 batches was planned.

**Fix:** The window advances as commits cover batches. Planning draws from a copy that includes the
later batches.

**Cost:** None known.

**Test:** `tests/cluster/programs/torch_cases.py`,
`test_samples_are_acknowledged_when_they_leave_the_window`.
