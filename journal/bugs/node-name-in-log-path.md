# A node's name was used as a path

Found by an independent tester (a model). `--name ../../notes` appended the log to a file outside the space.

**Cause.** The log file was the one file whose name was not percent-encoded.

**Fix.** It is encoded like the others.

**Cost.** The log of a node with a dot in its name is now `a%2Eb.log`.

**Test.** `tests/regressions/launch/test_log_file_name.py`
