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

An independent tester (a model) then reused one `enumerate`, `map` or generator in the `zip` of each
epoch. That hides the call of `__iter__`, so each dropped batch retired untrained. The search now
also starts from a generator, and the iterator holds such a `zip`: once it has the only reference,
that loop has ended. A `zip` supports no weak reference, and the next one can have its address.

That missed the end of a loop whose `zip` the program kept. The iterator now watches the reference
counts of all dropping wrappers, and of the built-in iterators around them: a `for` statement refers to
its iterator until it ends, so any change counts as a new loop. So does a commit outside the loop's body.

No fix is possible for a loop whose body receives a batch and then skips it: the dataset sees the
same calls as if it had been trained.

**Cost:** Behind a generator, all uncommitted batches are yielded again. One statement that
enters the same exhausted `zip` again, with no commit in between, looks like a loop that continues.
One or a few scans of the Python heap per `for` statement. Wrappers from other C
extensions are not recognized.

**Test:** `tests/cluster/programs/torch_cases.py`, `test_batch_that_zip_drops_*`, and `test_dataset_faults.py`.
