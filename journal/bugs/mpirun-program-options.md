# An option of the user's program disabled the hostfile of mpirun

Found by an independent tester (a model). After a host crash, `run -- mpirun ./program -f input` failed in
every attempt.

**Cause.** The search for mpirun's host options included the program's arguments.

**Fix.** It stops at the program, and resumes after a colon. The options differ between MPI libraries, so an
argument counts as the program if it is no value of a known option and is executable.

**Cost.** None.

**Test.** `MpirunArgumentsTest`.
