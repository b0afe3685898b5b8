# A task was parked before any poll returned it

Found by an independent tester (a model). After a stalled download, `ack_timeout` or `close` failed events that were still in a
TCP client's buffer.

**Cause.** The timer ran from the delivery by the node. `close` sent the highest returned number, but events are returned out of
order.

**Fix.** Each report lists the unreturned events. They have no timer, and never count as failed.

**Cost.** One notice for each event, only with `ack_timeout` or `max_deliveries`.

**Test.** `test_ack_timeout_parks_tasks_that_were_never_returned.py`, `test_close_parks_a_task_that_was_never_returned.py`.

**Wrong guess.** That each unreturned event is returned in the end. An independent tester (a model) found that a task above the
worker's memory stayed in the buffer without a timer, kept its slot and was never parked. A failed load now nacks it: at once with
`max_deliveries`, and after one retry with `ack_timeout` alone, which limits the rate of the repeats. A brief lack of memory
therefore uses up deliveries. Test: `test_unloadable_task_is_never_timed_out_or_parked.py`.
