# A get did not wait for a step that was repeated out of order

Found by an independent tester (a model). After a rollback to step 1 and a repeat of step 3, `get(step=2, wait=True)` raised `RetiredError`. In the
opposite order, a get waited for a step whose repeat had already retired.

**Cause.** The shard compared the step with the name's last one, but only a run makes steps increase.

**Fix.** It looks the step up among those that no rollback has undone. The first fix did so only without a run, and only if a rollback had undone a step of the name; a second tester (a model) showed both gaps.

**Cost.** Without a run, a get of a rolled-back step that the producer omits waits until its timeout, as for any step that is never put. A name that 0.2 put after a rollback reads its other rolled-back steps as retired.

**Test.** `test_repeats_out_of_order.py` failed before.
