# A partial checkpoint deleted the last copy of a lost version

Found by an independent tester (a model). `--stream` also failed after a restore, saying that the space lacked the
omitted streams.

**Cause.** The guard saw only the selected streams.

**Fix.** It reads every shard's state, and refuses if the directory has an omitted version that the space cannot read.

**Cost.** The checkpoint also fails while such a version is only unavailable.

**Test.** `test_partial_checkpoint.py`, `test_checkpoint_ancestry.py`.
