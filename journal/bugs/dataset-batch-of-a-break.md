# A commit acknowledged the batch of a `break`

**Found by:** An independent tester (a model).

**Symptom:** A loop took a batch and left without training it. The next iteration's
`commit(batch_count=1)` acknowledged it.

**Cause:** A new iteration counted every batch of a `for` statement as trained.

**Fix:** Those batches wait in `SampleTable`. Only a commit without `batch_count` covers them;
otherwise they are yielded again. The single uncommitted batch of a loop that commits after each
step is always yielded again.

**Cost:** A loop that trains a batch and breaks before its commit trains that batch twice.

**Test:** `tests/cluster/programs/torch_cases.py`, `test_*_omits_the_batch_of_a_break`.
