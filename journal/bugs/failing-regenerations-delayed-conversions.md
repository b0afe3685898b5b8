# One stream's failing regenerations kept another stream at one replica

Found by an independent tester (a model). Two campaigns shared a recipe's name. A failure took A's outputs and workers, and one of B's two workers.
B's 101 versions still had one replica after seven times `worker_timeout`.

**Cause.** Conversions wait for a recipe's regenerations, so that those get the free capacity first. The attempts for A never ended.

**Fix.** A request says whether its stream's last regeneration failed, and conversions do not wait for such a job. Ignoring only the versions that are
recorded as lost would have left B exposed for `worker_timeout`, which is ten minutes.

**Not changed.** Failing attempts still precede a worker's checks and samples. That makes puts take replicas, which is safe.

**Test.** `test_failing_regenerations_block_another_stream.py`.
