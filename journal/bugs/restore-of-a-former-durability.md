# A stream's former durability stopped its restore on diskless hosts

Found by an independent tester (a model). A stream had been updated from `durability="disk"` to `"memory"`, but `up --restore` and `import` refused it on hosts without a disk.

**Cause.** The restore first creates a stream with its initial options, so that a restarted stage can repeat its `create_stream`.

**Fix.** If the space refuses those, they take the stream's present durability.

**Cost.** A stage that still asks for `"disk"` there gets the usual error.

**Test.** `test_restore_is_refused_for_a_former_durability.py`.
