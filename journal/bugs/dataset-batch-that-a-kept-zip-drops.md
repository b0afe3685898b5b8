# A commit acknowledged the batch that a kept `zip` drops

Found by a code review, and by an independent tester (a model). A sample retired untrained if the program kept
a `zip` that `next()` or `list()` had advanced, entered an exhausted `zip` again, or added references to it after its loop.

**Cause.** The end of a `zip` was inferred only from its reference count and from the statement that advances it.

**Fix.** A built-in iterator over a `range` or a list reports its remaining length, which falls exactly when the
`zip` passes a batch on. At 0, the next batch is dropped, and so are the further ones of the same statement. They are
yielded again. A kept `zip` without such an argument, outside a `for` statement, is taken to have dropped its last batch
when the next loop begins.

A prefetching thread per epoch has no such signal: one that loads the next chunk makes the same calls as one that
replaces a discarded queue. Skipping the old batches would acknowledge ahead of the first program. Yielding them again
without skipping them would make the commits of the second lag further in each epoch. So `commit()` raises there.

The same tester numbered the batches with one `zip`, and limited each epoch with another around it. The search for wrappers stopped at
the first, and now continues outwards.

A generated set of 16,464 loops (sources, wrappers, references, statements and commit positions) ran against the ledger
alone. 4,094 acknowledged an untrained batch before, and 1,383 do now; none loses more, and all end. Of the 1,383, 861 have a `zip` of
unknown length, 351 nest two of known length, and most others commit without a preceding step.

**Mistakes on the way.** Comparing `f_lasti` failed, because Python 3.11 changes it when it specializes a call. The length of a huge
`range` overflows. Taking the statement of the first dropped batch for the `zip`'s own repeated all batches of a following loop. So did
`chain(zip(batches, rates), zip(batches, repeat(rate)))`, as an independent tester (a model) found.
[Another entry](dataset-unused-wrapper-beside-a-kept-zip.md) has the current rule.

**Cost.** 654 of the loops that lost nothing repeat more batches, and 1,004 acknowledge fewer by their end; most differ by at most four. A program
that replaces its prefetching thread with batches uncommitted must pass `batch_count`.

**A `zip` around another one.** An exhausted outer `zip` still advances the inner one, whose falling length counted as a batch passed on
(`test_zip_around_a_longer_zip`, which failed before). That length now counts only while the outer `zip` has items left, or when it reaches 0.
Of 384 generated loops over two nested `zip`s, run against the ledger alone, 24 acknowledged an untrained batch before, and none does now. 19 leave more batches unacknowledged, and 8 repeat one:
in all of these, one statement goes on from the exhausted outer `zip` to the inner one. Not watching the inner length at all was built first. It made 3 loops lose batches, beside an outer `zip` that they never advance.

**Failed attempt for unknown lengths.** A finished generator was given the length 0, and a running one 1. The expected failure's loop then lost one batch instead of two.
Of 396 generated loops, 36 lost batches instead of 37, one of them for the first time, and 43 left more unacknowledged. It was reverted: a generator's end shows only after the drop, and an iterator class shows none.

**Open.** A `zip` of unknown length that is entered again or created in advance, and a long-lived thread whose batches are discarded, can make the same calls as a loop that trains them.
So can a loop whose body skips a batch. No rule that sees only fetches and commits is right for both programs, so only `batch_count` is exact.

**Test.** `test_batches_of_kept_zips.py` and `test_commit_is_refused_after_a_prefetching_thread_has_been_replaced`, which
failed before. The open cases of a `zip` and a thread are expected failures in the same files.
