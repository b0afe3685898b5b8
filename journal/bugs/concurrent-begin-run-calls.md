# Hundreds of concurrent `begin_run` calls timed out

Found by an independent tester (a model). Of 600 concurrent calls, nearly all timed out, although they take a few seconds one after another.

**Cause.** Each request that had lost the compare-and-swap still took the stream's lock and called every shard, and its client repeated it at once.

**Fix.** A request that has lost returns before the lock, and the client sleeps for a random time of up to a second, which doubles with each conflict.

**Cost.** None for a single caller.

**Test.** `test_concurrent_begin_run_calls_time_out.py`.
