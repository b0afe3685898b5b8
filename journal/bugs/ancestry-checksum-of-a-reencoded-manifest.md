# An upgraded space was refused the directory that it came from

Found by an independent tester (a model). Release 0.3 had restored a checkpoint of 0.2. After the upgrade, `checkpoint` to that directory failed with `already_exists`.

**Cause.** The space recorded a checksum of the manifest as the running build encoded it, which every appended field changes.

**Fix.** It records the checksum in the file's header. A record of 0.3 or 0.4 cannot be compared, so the checkpoint succeeds and keeps the old files in a subdirectory, as for a space without a record.

**Cost.** Those files stay until the user deletes them.

**Test.** `test_space_with_the_record_of_an_earlier_release_keeps_the_old_files` in `tests/golden/test_checkpoint_replacement.py`.
