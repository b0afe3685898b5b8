# `begin_run` always failed for a step with over 64 MiB of names

Found by an independent tester (a model). Each call fenced the run and rolled back, and its reply was then too large.

**Cause.** The names were one message, from each shard and to the client.

**Fix.** Beyond 16,384 names, or if some versions have retired, the client lists them in pages.

**Cost.** One more count in each `begin_run`. The paged listing visits every name of the stream.

**Test.** `test_begin_run_of_a_large_step_can_never_succeed.py`.
