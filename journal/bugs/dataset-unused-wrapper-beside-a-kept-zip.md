# An unused wrapper made `commit` acknowledge a batch that a kept `zip` had dropped

Found by an independent tester (a model). A loop entered an exhausted `zip(batches, range(3))` again while an `enumerate(batches)` existed
that it never advanced. One untrained batch was acknowledged.

**Cause.** To let `chain(zip(...), zip(...))` continue, [the guard for kept zips](dataset-batch-that-a-kept-zip-drops.md) was switched off
whenever several built-in iterators shared the batches, whether or not the statement used them.

**Fix.** It is switched off only if a running `chain` has several arguments over the batches, and none of them twice.

**Cost.** Other ways to continue within one statement, such as `chain.from_iterable` over a generator, can repeat batches instead of
acknowledging them. The generated loops of that entry were not run again.

**Test.** `test_only_trained_samples_retire[entered_again_beside_an_unused_wrapper]`. Its loop failed before the fix.

**Dicts and nested chains.** An independent tester (a model) found that the rule missed chains over a dict's values and nested chains. A single `commit()` after such a loop
leaves its later batches unacknowledged, so they are trained again after a restart. A dict's values now count like a list
(`test_commit_covers_phases_that_are_chained_from_a_dict[values]`, which failed before; `repeated_in_a_dict` checks the guard).
Nested chains remain an expected failure of that test: an exhausted inner chain no longer refers to its `zip`.
