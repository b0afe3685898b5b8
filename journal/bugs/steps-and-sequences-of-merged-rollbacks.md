# Merged rollbacks changed held steps, and kept rolled-back sequences

An independent tester (a model) found both, after over 1,024 rollbacks to higher steps. A held step arrived again and its `ack` had no effect. A rolled-back sequence raised `AlreadyExistsError`.

**Cause.** A merged rollback has the revision of the newest and the step of the lowest. The first changed the generation of steps; for sequences, it was ignored.

**Fix.** It keeps the revision and step of each rollback that no later one includes. Keeping only the lowest one's revision would pass the second reproduction, but not with an earlier, lower rollback.

**Cost.** 16 bytes for each such rollback. Beyond 65,536 for one pattern the oldest are forgotten, so both faults remain for a name that puts nothing, or a step that is held, during that many rollbacks. So do those of rollbacks that an earlier release merged.

**Tests.** `test_step_is_repeated_after_1024_rollbacks.py` and `test_merged_rollback_keeps_a_rolled_back_sequence.py`.
