# A reused Fortran future dropped a stale sequence

Found by an independent tester (a model). If the next put could not start, nothing reported the previous put's
failure. An earlier fix of reused futures had caused it.

**Cause.** The call freed the previous put, and then returned only the new error.

**Fix.** The future keeps the previous put until a call has returned its status.

**Cost.** None.

**Test.** `test_fortran_future_keeps_a_stale_sequence.py`.
