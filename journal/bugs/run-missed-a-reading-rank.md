# `rostrum run` missed the crash of a host whose rank only read

Found by an independent tester (a model). Only rank 0 put, and the other ranks waited in a collective for the crashed one.

**Cause.** A death was harmless if the other hosts had put every name.

**Fix.** A client with `ROSTRUM_RUN` creates a file for the node of its host, and that node's death ends the run. A record on the node would
die with it, and one on the controller's leader may too.

**Cost.** One file creation for each connection under `rostrum run`. It needs a shared space directory.

**Test.** `tests/regressions/launch/test_run_misses_the_crash_of_a_host_whose_rank_only_reads.py`
