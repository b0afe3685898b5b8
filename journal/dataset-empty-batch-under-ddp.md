# A rank repeated its previous batch, or raised

**Found by:** An independent tester (a model), and the manual's own limits.

**Symptom:** When a rollback, a retirement or a loss emptied one rank's batch, it trained the
previous batch again, even a rolled-back one. Without a previous batch, it raised `RetiredError`
despite `skip_lost`.

**Cause:** A rank had to yield something, because the others did not know of the empty batch.
Borrowing live samples fails when there are none.

**Fix:** The ranks gather each other's outcome before each batch. Unless all have loaded theirs,
none yields, and the samples return to rank 0. Borrowing is gone.

**Cost:** One `all_gather_object` per batch, not measured. All ranks must take the same number of
batches, in the thread that runs the process group's other collectives unless the dataset has its
own `process_group`.

**Test:** `tests/regressions/clients/test_dataset_faults.py`.
