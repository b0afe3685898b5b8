# A pinned input lost its run

Found by an independent tester (a model). A deterministic recipe copied `inputs[0].run` into its output. The output's node
failed, the input's stream was deleted, and the regeneration computed other bytes. The output was lost.

**Cause.** A version's run follows from its commit time and its stream's list of runs, which a deletion erases.

**Fix.** The reply to a pin has the input's run. The output's row stores it, and a worker gives the recipe that value, in
regenerations and in checks. Keeping the run in the input's row would have changed what old logs replay to.

**Cost.** One number for each input. Outputs that an earlier release has put have none.

**Test.** `test_run_of_a_deleted_input.py`, which failed before the change.
