# `begin_run` retired a step that a worker could regenerate

Found by an independent tester (a model). A stage and its workers failed with one node, and restarted after `worker_timeout`. `begin_run` skipped and retired the newest step.

**Cause.** A loss was final once the holders denied their copies, although a version with pinned inputs returns with any worker.

**Fix.** Such a loss is not final while the inputs are available, or can be regenerated themselves. The call raises `LostError`, names the remedy and retires nothing. A mismatch is no exception, because a worker with the right code may follow.

**Cost.** One lookup for each input of a lost version. `rostrum run` waits for a worker that runs outside its command, or needs `begin-run --accept-loss`.

**Test.** `test_begin_run_retires_a_step_that_is_being_regenerated.py`.
