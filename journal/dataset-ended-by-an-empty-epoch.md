# An epoch without a batch ended a wrapped iterator for good

Found by an independent tester (a model). Each epoch ran `for batch in tqdm(batches)` with an `idle_timeout`. After one epoch without a batch, all later ones were empty, although
the stream had samples.

**Cause.** Only a wrapped iterator begins again, and the wrapper was noticed when it received a batch.

**Fix.** It is noticed when it asks for the first one.

**Cost.** One more inspection of the stack in each epoch.

**Test.** `test_empty_epoch.py`, which failed without the fix.

## Open: ranks that wrap differently

The same tester found that DDP hangs at the end of a stream if one rank keeps its wrapper and another renews it. Both count as wrapped, but only the second begins again, and
waits in a collective. No fix has been tried. One candidate is to end the iterator for good once its stream is closed and consumed. `test_differently_wrapped_ranks.py` is the expected failure.
