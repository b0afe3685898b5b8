# `complete_steps` delivered a superseded version of an incomplete step

Found by an independent tester (a model). Before the first run, a name put a step twice, and the repeat retired. The first version then
arrived as data, although no other name had the step.

**Cause.** The first `begin_run` judged only the steps of current versions, and a shard kept a step as incomplete only while it had one.

**Fix.** Both also use the index of superseded versions. Delivering every such version as `incomplete` would have withheld the data of complete steps.

**Cost.** The first `begin_run` judges more steps.

**Test.** `test_superseded_version_of_an_incomplete_step.py` failed before.
