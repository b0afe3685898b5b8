# A new iteration forgot uncommitted batches

**Found by:** An independent tester (a model).

**Symptom:** After `next(iter(...))`, those samples were never trained or acknowledged.

**Cause:** The dataset dropped the keys, and the planner lists a version once.

**Fix:** They return to rank 0. They may have been trained, so they follow the new versions; putting
them first would repeat the same batches in a loop that commits rarely.

**Cost:** A trained batch that no commit can confirm is trained again.

**Test:** `tests/cluster/programs/torch_cases.py`, `test_inspected_batch_is_yielded_again`.
