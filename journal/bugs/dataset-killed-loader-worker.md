# An iterator failed for ever after a loader worker died

Found by an independent tester (a model). Every later `next()` raised.

**Cause.** The loader kept its persistent workers.

**Fix.** A `RuntimeError` replaces the loader.

**Cost.** Its workers start again.

**Test.** `test_killed_loader_worker.py`.
