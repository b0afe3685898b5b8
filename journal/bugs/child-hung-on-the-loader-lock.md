# A forked child hung on the dynamic loader's lock

**Found by:** An independent tester (a model).

**Symptom:** Its first call never returned if another thread had been connecting at the fork.

**Cause:** Each new thread called `dl_iterate_phdr` to size its stack, and glibc does not reset that lock in a child.

**Fix:** The size is computed once, when the library is loaded. The thread-local storage that glibc takes from a stack is fixed at the process's start.

**Rejected:** A fork guard around the call. Any other library can hold that lock at the fork.

**Cost:** None known.

**Test:** `tests/regressions/clients/test_forked_child_hangs_on_the_loader_lock.py`.
