# An acknowledged event kept its slot

Found by an independent tester (a model). Acknowledgements out of order during a new registration left slots of `max_in_flight`
taken.

**Cause.** Their notices ended with the old registration, and the new one reported only each name's floor.

**Fix.** After each registration, the node asks the shard about its held events, and later about those that were queued.

**Cost.** One request for each 1,024 of them.

**Test.** `test_acknowledged_events_still_count_as_in_flight.py`.
