# A lost shard looked idle to `poll`

For about 17 s after one voter of a lost shard had restarted, `poll` returned no event instead of `LostError`.

**Cause.** The error counted only while a majority of the voters was dead. A restarted voter is not dead, but may be unable to restore the shard.

**Fix.** The error lasts until the shard has registered the subscription again. So that a shard which does return causes no late error, a poll waits up to 1.5 s for that once the voters seem to be back.

**Test.** `test_lost_shard_is_never_idle`, which was an expected failure, and `PollReportsNoLossOnceTheVotersAreBack`, unchanged.
