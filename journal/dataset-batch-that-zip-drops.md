# A commit acknowledged the batch that `zip` drops

**Found by:** An independent tester (a model).

**Symptom:** `zip(batches, range(3))` took a fourth batch, and the commit after the loop
acknowledged it.

**Cause:** A built-in iterator has no frame, so the `for` statement seemed to have received the
batch.

**Fix:** At the start of a loop, `gc.get_referrers` finds the built-in wrappers. If one can drop an
item, the last batch counts only for a commit from the loop's body, and is otherwise yielded again.
Applying that rule to every loop was rejected: `islice` with a commit after the loop would repeat a
batch.

**Cost:** One or a few scans of the Python heap per `for` statement. Wrappers from other C
extensions are not recognized.

**Test:** `tests/cluster/programs/torch_cases.py`, `test_batch_that_zip_drops_*`.
