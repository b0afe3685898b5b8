# A running node wrote its log into another user's files

Found by an independent tester (a model). The other user owned `--data-dir`, renamed the node's subdirectory, and prepared another one with
empty log files.

**Cause.** The subdirectory was checked once, but log and snapshot files were opened by their paths later, with `O_TRUNC`.

**Fix.** A `--data-dir` or `--spill-dir` of another user than root is refused. In one that the group can write, each new log, snapshot or
archive is opened as a [trusted file](../private-directories.md), and the node reports a disk error instead of writing it.

**Cost.** Four system calls for each 4 MiB of log.

**Test.** `tests/regressions/launch/test_node_writes_its_logs_into_files_of_another_user.py`
