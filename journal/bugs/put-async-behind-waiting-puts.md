# `put_async` blocked behind two puts that waited for a full shard

Found by `test_kept_put_commits_and_removed_puts_do_not`, which stalled in about one run of six on a loaded machine. Its calls of `put_async` blocked until the first put's timeout, so
the rollback that would free the shard came too late.

**Cause.** The shard refuses the second put to a name while the first is undecided, and the client retries it only after the first has ended. `put_async` sends a put's first attempt itself, and that
waits while an earlier put awaits its retry. b716ccc does the same. Nothing is lost, but the manual lets `put_async` wait only for a free slot.

**Fix.** Such a call copies its payload and returns. The background thread sends the attempt under the same condition, so the order is unchanged.
A put is deferred only behind puts that have begun or are deferred. Otherwise one thread's puts could take every slot of the queue while they wait for
another thread's put that needs one.

Keeping the second put at its node was considered and not built. It covers no failover. The waiting puts would also either all be resent after each commit, or
never return to pipelining.

**Cost.** One more copy of a deferred put, of at most 64 KiB. A larger put has no private copy, so it still waits in `put_async`, as it does for capacity.

**Test.** `test_put_async_returns_behind_two_waiting_puts` failed before. `test_deferred_puts_keep_their_order_and_their_bytes` covers a rollback among deferred puts.

**The test that found it** is about puts that are already queued. It now freezes the node during its five calls, with a `failure_timeout` that
keeps the client from failing over. Its puts, timeouts and assertions are unchanged. It then passed 140 of 140 runs under the same load.
