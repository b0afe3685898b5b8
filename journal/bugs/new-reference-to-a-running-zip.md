# A new reference to a zip repeated a trained batch

Found by an independent tester (a model), in unreleased code.
`locals()` in the body of a loop over a retained `zip` made the dataset yield a batch again.

**Cause.** Any change of the reference count was taken for the end of the loop.

**Fix.** With a single dropping wrapper, only a count that falls between two checks ends the loop.
With several, a rise still does, because a loop over another one may have begun.

**Cost.** The end is missed if the program adds references to its `zip` between that end and the next fetch or commit.

**Test.** `test_new_reference_to_a_running_zip_repeats_no_batch`.
