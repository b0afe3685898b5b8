# The disk tier did not survive a renamed directory

Found by an independent tester (a model). After a rename above the data directory, the flush failed with ENOENT.

**Cause.** Every operation opened its file by an absolute path.

**Fix.** Spill files, ballast files and the free space are reached through a descriptor of the node's directory. I
dropped the idea of recreating a deleted `spill` directory: it is reported as a failed disk, which a test requires.

**Cost.** Two descriptors.

**Test.** `tests/regressions/launch/test_renamed_project_directory.py`.
