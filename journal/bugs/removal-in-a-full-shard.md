# A removal waited for a put that waited for a full shard

Found by an independent tester (a model). `delete_stream` and `retire_after_step` timed out behind the
client's own asynchronous put. The fix that orders removals after puts had caused it.

**Cause.** The commit's retry loop ignored the request to stop waiting for capacity.

**Fix.** It obeys that request.

**Cost.** None.

**Test.** `test_removal_in_a_full_shard.py`.
