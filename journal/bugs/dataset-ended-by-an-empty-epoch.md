# An epoch without a batch ended a wrapped iterator for good

Found by an independent tester (a model). Each epoch ran `for batch in tqdm(batches)` with an `idle_timeout`. After one epoch without a batch, all later ones were empty, although
the stream had samples.

**Cause.** Only a wrapped iterator begins again, and the wrapper was noticed when it received a batch.

**Fix.** It is noticed when it asks for the first one.

**Cost.** One more inspection of the stack in each epoch.

**Test.** `test_empty_epoch.py`, which failed without the fix.

## Ranks that wrap differently

The same tester found that DDP hangs at the end of a stream if one rank keeps its wrapper and another renews it.

**Cause.** Both count as wrapped, but the end exhausts a kept generator for good. Only the second rank begins again, and waits in a collective.

**Fix.** At the end of a closed stream, the ranks compare how many batches their current iterations have yielded. The counts differ if only some have
begun again meanwhile, and then none does any more. Ending every iterator with its closed stream was not built: ranks that wrap alike would no longer continue after `reopen_stream`.

**Open.** The hang remains if the first epoch reaches the end, because the ranks' calls are equal until then, and after an `idle_timeout`,
where a wrong guess would silently end the training.

**Test.** `test_differently_wrapped_ranks.py`. Its first case failed before, and the first epoch's is an expected failure.
