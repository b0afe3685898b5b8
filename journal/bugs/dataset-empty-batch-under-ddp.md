# A rank repeated its previous batch, or raised

**Found by:** An independent tester (a model), and the manual's own limits.

**Symptom:** When a rollback, a retirement or a loss emptied one rank's batch, it trained the
previous batch again, even a rolled-back one. Without a previous batch, it raised `RetiredError`
despite `skip_lost`.

**Cause:** A rank had to yield something, because the others did not know of the empty batch.
Borrowing live samples fails when there are none.

**Fix:** The ranks gather each other's outcome before each batch. Unless all have loaded theirs,
none yields, and the samples return to rank 0. Borrowing is gone.

One rank once aborted at its exit with "terminate called without an active exception". PyTorch alone
shows the same abort when a Gloo thread frees a collective's tensor during the interpreter's
finalization, and an iteration ends with a collective. An exit handler therefore releases the GIL
for 0.1 s. The abort did not recur in 120 runs without that handler, so its effect is unmeasured.

**Cost:** One `all_gather_object` per batch, not measured. All ranks must take the same number of
batches. By default the dataset creates a process group, so that a prefetching thread's collectives
do not interleave with the model's.

**Test:** `tests/regressions/clients/test_dataset_faults.py`.
