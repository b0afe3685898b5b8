# A commit failed in Lightning validation

Found by an independent tester (a model), in unreleased code.
`commit(batch_count=batch_idx + 1)` raised "batch_count is -9" within `Trainer.fit`.

**Cause.** The validation iterator found the training epoch's counters, and took them for a resume.

**Fix.** The search of the stack ends at an evaluation loop.

**Cost.** None known.

**Test.** `test_batch_count_of_a_lightning_validation_ignores_the_trained_batches`.
