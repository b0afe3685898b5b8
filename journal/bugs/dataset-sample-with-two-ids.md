# A sample with two batch ids retired inside the window

**Found by:** An independent tester (a model).

**Symptom:** After one commit of two epochs, all 8 samples of a window of 8 retired.

**Cause:** The window got one entry for each id, and the first that left it was acknowledged.

**Fix:** Only the first commit of a sample counts.

**Rejected:** Keeping the later entry. Samples that have already retired would then displace live ones.

**Cost:** None known.

**Test:** `tests/regressions/clients/test_sample_with_two_batch_ids_retires_inside_the_window.py`; `test_window_ignores_a_later_commit_of_the_same_samples`.
