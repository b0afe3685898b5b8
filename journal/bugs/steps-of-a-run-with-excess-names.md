# A step group discarded steps that lacked an excess name

Found by an independent tester (a model). With `name_count=2` and three ranks, a group that read behind the
producers acknowledged every step that the third rank had not put yet. With `until_consumed`, those steps retired unread.

**Cause.** After an excess name, a step needs all the names. A step that had completed earlier then had too few
versions, which otherwise means that some have retired, and a group acknowledges the rest of such a step.

**Fix.** Such a step has its own status, and no group acknowledges it. A subscription waits for it while its run is
current and the stream is open, and otherwise skips it. `get_step` counts the names that have put it, to choose between
not found and retired.

**Cost.** In such a run, the rest of a step that really has retired in part stays until it is retired explicitly.

**Test.** `test_steps_of_a_run_with_excess_names.py`; all four cases failed before.
