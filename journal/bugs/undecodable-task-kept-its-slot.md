# An undecodable task kept its slot

Found by an independent tester (a model). `poll` raised once for an array whose dtype and item size disagree, and a worker with
`max_in_flight=1` then received nothing.

**Cause.** Python dropped the event, so nobody could acknowledge or nack it.

**Fix.** A subscription with a task option nacks it. Others still pass over it, since a nack would block the name for good.

**Cost.** Without `max_deliveries`, the error repeats.

**Test.** `test_undecodable_task_blocks_its_member.py`.
