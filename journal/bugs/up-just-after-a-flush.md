# `up` started a node while its previous process was ending

Found by `test_up_during_a_flush_leaves_a_working_space`, which failed once: two new nodes found their directories locked.

**Cause, from reading.** A process records its exit before it ends, and `up` started its successor in between.

**Fix.** Like `down` and `drain`, it waits up to 5 s for such processes.

**Cost.** That wait.

**Test.** The same test, which shows the bug too rarely to prove the fix.
