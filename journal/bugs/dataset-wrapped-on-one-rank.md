# A progress bar on one rank broke the next epoch

Found by a code review. If only rank 0 wrapped a reused `load_batches` iterator in `tqdm`, its second epoch raised `AttributeError`.

**Cause.** A wrapped iterator begins a new iteration in each epoch, and a plain one continues. So one rank's collective for the
next round met the others' collective for the next batch.

**Fix.** A rank that receives returned keys in place of a load's outcome ends its round. The planning rank repeats its collective until all have.

**Cost.** One more collective in that case.

**After the end.** An independent tester (a model) closed the stream before the last epoch. Only the wrapped rank began again, and it waited
for the others for ever. The ranks now exchange, in one more collective at the end, whether they have wrapped the iterator, and it begins again only if all have.
Beginning again if any has would hang a plain rank beside one that keeps a single progress bar for all epochs.

**Test.** `test_only_one_rank_wraps_the_batches_of_each_epoch` and `test_stream_ends_while_only_one_rank_wraps_the_batches`, which failed before.
