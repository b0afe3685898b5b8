# An import confused open subscriptions

Found by an independent tester (a model). They received the archive's old rollbacks and discarded live versions. With
`complete_steps` they stayed silent.

**Cause.** The restored rollbacks looked new, and the restored run released no held name.

**Fix.** Imported rollbacks are marked and have no event. Restoring the runs releases the names.

**Cost.** One stored field.

**Test.** `test_rollback_events.py`.
