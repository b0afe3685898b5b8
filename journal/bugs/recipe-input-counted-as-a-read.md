# A recipe's input counted as a read of its client

Found by an independent tester (a model). A client that was also a recipe's worker acknowledged a lost version that only
its worker had read. The version retired, and was not delivered when its holder returned.

**Cause.** Every read without a pinned object was recorded for `client.ack`, also the inputs of a sample.

**Fix.** Only the caller's own gets are recorded.

**Cost.** None.

**Test.** `test_input_of_a_recipe_sample_is_no_read_of_its_client`, which failed before.
