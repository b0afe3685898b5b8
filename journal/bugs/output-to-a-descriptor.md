# `get -o /dev/stdout >> log` truncated the log

Found by an independent tester (a model). `/dev/fd/N` and `/proc/self/fd/N` did the same, and `export STREAM /dev/stdout >> log`
replaced the log with the archive.

**Cause.** On Linux, opening such a path creates a new open file, without the descriptor's offset and `O_APPEND`, and `get` passed
`O_TRUNC`. `export` resolved the link and renamed its temporary file over the target.

**Fix.** If the path is one of the process's own descriptors of a regular file, `get` writes to that descriptor, as with `-o -`. It refuses
a descriptor that it has not inherited. Pipes and devices are still opened again, so that the write blocks. `export` cannot append, so
it refuses a descriptor whose file is not empty.

**Cost.** Two gets to one descriptor now follow each other, where the second replaced the first. Another process's
`/proc/PID/fd/N` is still truncated, as by `cp`.

**Test.** `tests/regressions/launch/test_output_to_a_descriptor.py`
