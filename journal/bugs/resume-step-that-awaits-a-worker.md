# `begin_run` retired a step that a worker could regenerate

Found by an independent tester (a model). A stage and its workers failed with one node, and restarted after `worker_timeout`. `begin_run` skipped and retired the newest step.

**Cause.** A loss was final once the holders denied their copies, although a version with pinned inputs returns with any worker.

**Fix.** Such a loss is not final while the inputs are available, or can be regenerated themselves. The call raises `LostError`, names the remedy and retires nothing. A mismatch is no exception, because a worker with the right code may follow.

**Cost.** One lookup for each input of a lost version. The first fix made `rostrum run` wait without end for a worker that only its own command would start, as another tester (a model) found. It now resumes from the step, whose reads fail until the regeneration.

**Tests.** `test_begin_run_retires_a_step_that_is_being_regenerated.py` and `test_run_waits_forever_for_a_worker_of_its_command.py`.
