# `down` reported unsaved lineage versions as saved

Found by an independent tester (a model). A node crashed just before `down`, which exited with 0 and said that
other nodes had saved its versions. Those with lineage had no other replica.

**Cause.** It took each stream's replica count for all of its versions.

**Fix.** While any version relies on lineage, every node that holds a replica must confirm its flush.

**Cost.** With lineage, `down` exits with 7 for a silent holder even if that holds only replicated versions.

**Test.** `tests/regressions/launch/test_down_with_lineage.py`
