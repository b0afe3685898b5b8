# An undecodable task kept its slot

Found by an independent tester (a model). `poll` raised once for an array whose dtype and item size disagree, and a worker with
`max_in_flight=1` then received nothing.

**Cause.** Python dropped the event, so nobody could acknowledge or nack it.

**Fix.** A subscription with `max_deliveries` nacks it. Others pass over it, and exempt it from `max_in_flight` and from the wait
at the end. The error has the name and the version.

**Cost.** With `ack_timeout` alone, the error repeats at each timeout until the subscription ends.

**Test.** `test_undecodable_task_blocks_its_member.py`.

**Wrong guess.** The first fix nacked with any task option. An independent tester (a model) saw 18,628 errors in 5 s with
`max_in_flight` alone, and no later version of the name. Test: `test_undecodable_task_is_repeated_without_end.py`.
