# `begin_run` resumed from a step that could not be regenerated

**Found by** an independent tester (a model).

**Symptom.** A lineage version and both copies of its input failed. `begin_run` and `find_complete_step` returned its step, whose get raised `LostError`.

**Cause.** A version counted as regenerable until the failure of its regeneration was recorded.

**Fix.** The search looks up the inputs of such versions and probes their holders, and waits if one has none.
The first fix trusted an input that awaited regeneration itself; the search now follows the chain to its end.

**Cost.** One lookup per input, only while the step has a version without a replica.

**Test.** `test_resume_step_with_a_lost_input.py`.
