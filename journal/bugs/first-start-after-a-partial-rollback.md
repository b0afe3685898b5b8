# A rollback of one name made `begin_run` a first start

Found by an independent tester (a model). In a run with the names `field`, `field/0` and `field/1`, `retire_after_step("field", 0)` made the next `begin_run` retire every unconsumed version.

**Cause.** Either of the stream's two patterns reset the evidence that steps had been complete.

**Fix.** It is reset only if no name of the other pattern has put a step that is not rolled back. Counting only live versions would report a first start after they were consumed.

**Cost.** A rollback of the name `STREAM` to before the first step visits the stream's names, in pages.

**Test.** `test_rollback_of_one_name_makes_begin_run_a_first_start.py`.
