# Open: `put_async` blocks behind two puts that wait for a full shard

Found by `test_kept_put_commits_and_removed_puts_do_not`, which stalled in about one run of six on a loaded machine. Its calls of `put_async` blocked until the first put's timeout, so
the rollback that would free the shard came too late.

**Cause.** The shard refuses the second put to a name while the first is undecided, and the client retries it only after the first has ended. `put_async` sends a put's first attempt itself, and that
waits while an earlier put awaits its retry. b716ccc does the same. Nothing is lost, but the manual lets `put_async` wait only for a free slot.

No fix has been tried. The background thread would have to send that attempt. `test_put_async_returns_behind_two_waiting_puts` is the expected failure.

**The test that found it** is about puts that are already queued. It now freezes the node during its five calls, with a `failure_timeout` that
keeps the client from failing over. Its puts, timeouts and assertions are unchanged. It then passed 140 of 140 runs under the same load.
