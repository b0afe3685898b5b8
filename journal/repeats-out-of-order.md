# A get did not wait for a step that was repeated out of order

Found by an independent tester (a model). After a rollback to step 1 and a repeat of step 3, `get(step=2, wait=True)` raised `RetiredError`. In the
opposite order, a get waited for a step whose repeat had already retired.

**Cause.** The shard compared the step with the name's last one, but only a run makes steps increase.

**Fix.** Without a run, it looks the step up among those that no rollback has undone.

**Cost.** Without a run, a get of a rolled-back step that the producer omits waits until its timeout, as for any step that is never put.

**Test.** `test_repeats_out_of_order.py` failed before.
