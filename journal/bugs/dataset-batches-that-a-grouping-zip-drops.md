# A commit acknowledged the incomplete group of `zip(*[batches] * n)`

Found by an independent tester (a model). Of 11 samples in groups of four, 8 were trained, and the commit after the loop retired all.

**Cause.** A `zip` counted as dropping only if the batches were not its last argument, then for one batch, and never at the end of the stream.

**Fix.** When a `for` statement begins, the search for wrappers also counts how many batches make one of their items. The batches that the statement has taken since its
last complete group are yielded again after an error, and when a commit outside its body, another loop or another iteration follows.
So are all batches of the last group if a later argument may have ended, as in `zip(batches, batches, rates)`; the first version missed that.
Returning the last `n - 1` batches without counting was not built: it would repeat trained batches after a complete group.

The same tester hid a `zip` with an argument that has `__next__` but no `__iter__`. The search now requires only `__next__`.

**A mistake on the way.** The first version made every such loop look as if it held its previous batch, so a commit acknowledged only one.
The search for outer wrappers built a list that contained itself, and so kept the `zip` and its last result until a garbage collection. It no longer does.

**Cost.** At least two more scans of the Python heap per `for` statement. If the program keeps such a `zip` but loops over the batches in another way, a commit after that loop
can repeat up to `n - 1` batches.

**Open.** Counting through `chain` and `filter` was added later. It is right only while each of their items is the next batch. If a `chain` yields other items first, or a `filter` rejects
a batch, the groups shift, and only a commit in the loop's body realigns them. With none, three other items and groups of five, three of four dropped batches still retire. Other wrappers are not followed.

**Comparison.** Another independent tester (a model) found that the first version also retired the group of `zip(*[zip(enumerate(batches), range(7))] * 4)`, which 2b8ec9b kept. Returning the whole last group
fixed that too. Of that tester's 3,000 generated programs, 750 lose a sample with 2b8ec9b and one does now, the same samples as before. 138 repeated a sample then, and 117 do now.

**A failed attempt.** That program enters a kept `zip` again after its generator argument has ended. No fetch shows the new entry, so the group that the first entry has dropped counts as trained.
Returning the last group also at the end of the stream, if the loop has a dropping wrapper, kept the samples when the second entry finds that end. It did not help within the stream.
And a commit after a loop over `zip(*[batches] * 11, range(99))` no longer acknowledged the trained last group, so no number of epochs would drain that stream. It was reverted.

**Test.** `test_batches_of_a_grouping_zip.py`, with expected failures for that `chain` and that kept `zip`. All other cases failed before, except the controls `complete_group` and `unused_zip`; `filter`, `outer_argument_ends` and `inner_argument_ends` were not run then.

**Regressions.** An independent tester (a model) found two, neither of which lost a sample. Over `chain.from_iterable(batches)`, each sample counted as a batch, so trained batches
stayed unacknowledged. A chain's source no longer counts; `test_samples_of_flattened_batches_are_not_counted_as_batches` shows it. The other remains: if the `zip` has a later argument,
a complete last group that the body has not committed is trained again, as a single batch already was. The manual says so.

That correction has two open faults, which another tester found. A `chain.from_iterable` that yields one item per batch hides an incomplete group again, as in 0.2; `test_groups_of_flattened_batches` expects that failure.
On Python 3.12 the correction has no effect, because a chain's first referent is its type. Correcting that would extend the first fault to that version.
