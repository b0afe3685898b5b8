# A restore failed on the longest names, and repeated run ids

Found by an independent tester (a model). A name of 1,024 bytes without a slash made a checkpoint unrestorable. A
deleted stream's run id repeated.

**Cause.** The check for names exceeded the limit of a pattern. The manifest lacked the runs of deleted streams.

**Fix.** The check omits a pattern that no name can match, and the manifest has those runs.

**Cost.** Appended fields.

**Test.** `test_restored_state.py`.
