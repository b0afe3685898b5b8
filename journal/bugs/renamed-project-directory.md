# Renaming the directory above a space lost the versions in RAM

Found by an independent tester (a model). After `mv` of the directory that held the space and the data
directories, all nodes took the space for removed, failed to flush and exited.

**Cause.** Spill files were opened by their absolute paths.

**Fix.** The disk tier opens them relative to a descriptor of its directory.

**Cost.** None.

**Test.** `tests/regressions/launch/test_renamed_project_directory.py`
