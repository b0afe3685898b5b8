# status omitted the flush warning on a shared filesystem

Found by an independent tester (a model). Six nodes with 50 MiB each in RAM shared 110 MiB of free space, and `status`
listed no problem.

**Cause.** Each node compared only its own bytes with the free space.

**Fix.** `status` adds the bytes per host and filesystem, at no cost.

**Test.** `test_flush_warning_on_shared_filesystem.py`.
