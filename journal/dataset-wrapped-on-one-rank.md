# A progress bar on one rank broke the next epoch

Found by a code review. If only rank 0 wrapped a reused `load_batches` iterator in `tqdm`, its second epoch raised `AttributeError`.

**Cause.** A wrapped iterator begins a new iteration in each epoch, and a plain one continues. So one rank's collective for the
next round met the others' collective for the next batch.

**Fix.** A rank that receives returned keys in place of a load's outcome ends its round. The planning rank repeats its collective until all have.

**Cost.** One more collective in that case. Once the iterator has ended, only a wrapped one begins again, so the ranks must then call `load_batches` again.

**Test.** `test_only_one_rank_wraps_the_batches_of_each_epoch`, which failed before.
