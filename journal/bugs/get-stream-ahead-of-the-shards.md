# `get_stream` showed a reopening that the shards had not applied

An ADIOS2 reader that waited in `Open` on a closed and consumed stream exited successfully with no steps when the next job's writer reopened it,
in about one of 28 runs of `test_write_replaces_the_steps_of_an_earlier_job`.

**Cause.** `get_stream` reads the controller, but the shards decide whether a subscription ends and a put commits. They learn of a change by gossip, which
holds it for up to 10 ms after an earlier message. The reader saw an open stream, subscribed, and was told by every shard that it was closed and delivered.
`reopen_stream` itself waits for the shards, so only another client could see this.

It was no fault of the engine. With 3 nodes under load, a client that subscribed as soon as `get_stream` showed a reopening ended at once in 14 of 75 plain
subscriptions and 3 of 75 step subscriptions. In the simulator, a put was also refused after `get_stream` had shown the stream open, and committed after it had shown it closed.

With the engine's poll interval set to 0, and a load average above 100, 15 of 774 waiting ADIOS2 readers got no step before the fix, and none of 779 after it.
With the usual 20 ms, 120 runs of the test did not show it.

**Wrong guesses.** The new run's lack of a step plays no part. Slow links in the simulator did not reproduce it, because they also delay the controller's read barrier.

**Fix.** The map's `closure_epoch` is also set by a reopening. `get_stream` returns once every shard has applied that epoch and the stream's last deletion.
Having each subscription read the controller would not have covered puts, and would make subscriptions depend on the controller.

**Cost.** For a stream that was ever closed or deleted, `get_stream` takes one more request to each shard, and waits for an election. It skips a lost shard.

**Test.** `ObservedChangeTest`: 12 of its 16 cases failed before, which are all but those on the controller's leader.
