# `down` reported unsaved lineage versions as saved

Found by an independent tester (a model). A node crashed just before `down`, which exited with 0 and said that
other nodes had saved its versions. Those with lineage had no other replica.

**Cause.** It took each stream's replica count for all of its versions.

**Fix.** The shards report whether any version has all its live replicas on the silent nodes. If so, none of them
is tolerated.

**Cost.** A scan of the versions of those nodes during `down`.

**Test.** `tests/regressions/launch/test_down_with_lineage.py`

**Correction.** The first fix required every holder to confirm while any version had lineage, which failed
`down` needlessly. An independent tester (a model) found that;
`tests/regressions/launch/test_down_with_unrelated_lineage.py` shows it.
