# `up --restore` reported a protection that had ended

Found by an independent tester (a model). A node died during the restore, and `up` still printed "survives the failure of any 1 node".

**Cause.** It printed the status from before the restore.

**Fix.** It fetches the status again. Without an answer it prints the earlier one, because the restore has succeeded.

**Cost.** One status request.

**Test.** `test_readiness_after_a_restore.py`, which failed before the change.
