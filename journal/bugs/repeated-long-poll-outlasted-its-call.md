# A waiting get ended as unavailable although its shard had a new leader

Found by an independent tester (a model). If the leader was killed in the last 4 s of `get(wait=True)`, the call raised `UnavailableError` instead of
`NotFoundError`, which ends a polling loop.

**Cause.** `LeaderClient` resent the encoded request, so the new leader waited for the full `wait_time` again, beyond the call's deadline.

**Fix.** Every further attempt of any long poll, also of subscriptions and steps, has the rest of its time. A long poll keeps a copy of its request for that.

**Test.** `test_waiting_get_is_unavailable_after_a_leader_change.py`.
