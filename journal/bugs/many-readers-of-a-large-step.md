# Large steps, and steps with many readers, were not delivered

An independent tester (a model) found both. 2,000 readers of a step of 6,000 names cost the shards their leaders. A step of 300,000 names never arrived.

**Cause.** Each reader listed the step from every shard by itself. Each page of a listing summarized the whole step again, and a poll discarded a listing that outlasted its wait.

**Fix.** A node's sessions share equal reads, each joining only one that begins after its call, and take a large result in turns, so that the node's loop stays responsive. Only the first page has the summary. A listing gets the call's timeout, and at least 1.5 s.

**Cost.** A read can wait for an equal one to end. With a poll timeout below the time that a listing needs beyond 1.5 s, a step is still not delivered.

**Tests.** `test_many_step_readers_starve_each_other.py`, `test_step_subscription_never_delivers_a_large_step.py`, `SharedStepReadsTest` and `StepDeliveryTest.ListingOutlastsThePollsWait`.
