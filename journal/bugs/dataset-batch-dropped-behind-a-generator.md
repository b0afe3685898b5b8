# A commit acknowledged batches that were dropped behind a generator

Found by an independent tester (a model). `tqdm(zip(iterator, range(n)))`, `list(zip(...))` and a prefetching
generator per epoch retired one untrained batch per epoch. Conversely, a generator beneath a `zip` that called
`iter()` again had its trained batches repeated.

**Cause.** The search for dropping wrappers began only at the outermost generator of a `for` statement, and
every `__iter__` counted as a new loop.

**Fix.** The search covers every iterator in between, and such a wrapper has ended once it is discarded. If
the outermost iterator is replaced, a commit without `batch_count` yields its uncommitted batches again. While
that iterator stays, `__iter__` means nothing.

**Cost.** More scans of the heap per loop. A loop that replaces its generator, and commits less than once per
batch without `batch_count`, repeats batches; it already gets a warning. [Another entry](dataset-batch-that-a-kept-zip-drops.md)
covers an inner `zip` that the program keeps, and a prefetching thread per epoch.

**Test.** `test_batch_dropped_behind_a_generator.py`, `test_generator_beneath_a_zip.py`.
