# Slot counts of Open MPI were refused as racks

Found by an independent tester (a model). A hostfile had `slots = 4`, `cpu=4` or `count=4`.

**Cause.** The parser skipped only columns with `slots=`.

**Fix.** It joins the sides of each `=`, and skips the keys with `slots`, `cpu` or `count`.

**Cost.** None.

**Test.** `tests/regressions/launch/test_hostfile_of_open_mpi_is_refused.py`
