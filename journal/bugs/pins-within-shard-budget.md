# Pins stay out of a shard's reserve

Found by an independent tester (a model). 48 waiting puts with 64 inputs each took a 1 MiB shard to 1.64 MB,
and the next stage's put was refused.

**Cause.** A pin needed no admission, and a waiting put renewed its pins at every retry.

**Fix.** A shard refuses pins within the last sixteenth of its budget. The put then takes replicas.

**Cost.** Outputs of inputs in a nearly full shard are replicated.

**Test.** `ShardLineageTest.PinsLeaveTheReserveOfTheShardToTheNextStage`.
