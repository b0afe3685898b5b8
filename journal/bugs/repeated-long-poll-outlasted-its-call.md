# A waiting get ended as unavailable although its shard had a new leader

Found by an independent tester (a model). If the leader was killed in the last 4 s of `get(wait=True)`, the call raised `UnavailableError` instead of
`NotFoundError`, which ends a polling loop.

**Cause.** `LeaderClient` resent the encoded request, so the new leader waited for the full `wait_time` again, beyond the call's deadline.

**Fix.** Every further attempt of any long poll, also of subscriptions and steps, has the rest of its time. A long poll keeps a copy of its request for that.

**Test.** `test_waiting_get_is_unavailable_after_a_leader_change.py`.

**Wrong guess.** The first fix let the remaining time reach zero. A lookup that does not wait reports a rolled-back step as retired, so a waiting get raised `RetiredError` after a
leader's fault. An independent tester (a model) found that. The time now stays above zero, also in a get's last poll: `test_waiting_get_of_a_rolled_back_step_raises_retired.py`.
