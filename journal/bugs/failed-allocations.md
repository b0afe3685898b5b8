# A failed allocation ended a node without a flush

Found by a code review. With `ulimit -d` or `-v` lowered under running nodes, a node died of SIGSEGV.

**Cause.** Nothing handled a failed `operator new` or `mmap`. Besides, jemalloc dereferenced a null pointer in
the first allocation of a new disk thread, apparently because it could not create its arena.

**Fix.** A new-handler retries for a second, then starts the flush and feeds it from an untouched mapping, 1
MiB at a time. With that alone the crash in jemalloc remained. It now has eight arenas, and no thread starts
unless 12 MiB can be mapped. A flush that exhausts the reserve waits two minutes for memory, and then aborts.
I could not try `vm.overcommit_memory=2` itself on the shared machine.

**Cost.** 128 MiB of address space and commit charge per node.

**Test.** `tests/regressions/capacity/test_failed_allocation.py`.
