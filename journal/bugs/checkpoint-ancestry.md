# An unrestored space replaced the campaign's checkpoint

Found by an independent tester (a model). A job without `--restore` put as many versions, or deleted the empty stream,
and `checkpoint` deleted the only copy.

**Cause.** The guard compared only latest version numbers.

**Fix.** A restore records the checkpoints from which the space descends. Those and older ones may be replaced; any
other only if the space has all its versions with equal checksums. Recording one checkpoint's id would have refused
campaigns that alternate between two directories.
Checkpoints of 0.2 have no order, and a tester replaced a newer one; they are now compared by checksum.
A tester also found that a space which 0.2 had restored was refused once a restored version retired. Its state can equal
that of an unrestored space, so no comparison can decide. Such a space now replaces a checkpoint of 0.2 as that release
did, but keeps its files in a subdirectory.

**Cost.** One file in the space directory. Kept files stay until the user deletes them, and need hard links.

**Test.** `test_checkpoint_ancestry.py`.
