# The manual's `batch_count` for Lightning was wrong after a resume

**Found by:** An independent tester (a model).

**Symptom:** `batch_idx + 1` raised `InvalidArgumentError` after `fit(ckpt_path=)`.

**Cause:** Lightning resumes `batch_idx` in the middle of an epoch, and the dataset counts from 0.

**Fix:** The manual gives a counter that starts with the iteration. The dataset cannot infer the
offset: after a checkpoint of step 1, the value 2 is also a valid count.

**Cost:** None known.

**Test:** None in the repository, which has no Lightning. The tester's script passed with the new
counter on conda-forge's pytorch-lightning.
