# `up` reported a space as ready while its nodes were exiting

Found by an independent tester (a model). `up` during the flush after SIGTERM printed "Ready". No put
succeeded, and seconds later no node ran.

**Cause.** A flushing node answered as a ready member, and `up` did not watch nodes that it had not started.

**Fix.** A node in its last flush is not ready, which `status` also shows. `up --nodes` starts it again once
it has exited. With other launchers, `up` fails and names it.

**Cost.** None.

**Test.** `tests/regressions/launch/test_up_during_flush.py`
