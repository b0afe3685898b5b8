# The manual's `batch_count` for Lightning was wrong after a resume

**Found by:** An independent tester (a model).

**Symptom:** `batch_idx + 1` raised `InvalidArgumentError` after `fit(ckpt_path=)`.

**Cause:** Lightning resumes `batch_idx` in the middle of an epoch, and the dataset counts from 0.

**Fix:** A first attempt changed only the manual, because the number alone is ambiguous: after a
checkpoint of step 1, the value 2 is also a valid count. The iterator now finds the `Trainer`'s batch
progress on the stack, and records its lowest value at a fetch. A count above the number of batches
that the `Trainer` has begun in this iteration can only include that offset, so a program's own counter
keeps its meaning.

**Cost:** It reads `fit_loop.epoch_loop.batch_progress`, which Lightning does not document. Without
that attribute, or if another thread takes the batches, counts are taken as they are.

**Test:** `test_batch_count_after_a_lightning_resume`, with a stand-in for the loop. The tester's script passes
on conda-forge's pytorch-lightning.
