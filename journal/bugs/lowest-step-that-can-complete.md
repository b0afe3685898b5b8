# A fast rank took the reserve of a slow one

Found by an independent tester (a model). A full space deadlocked if a group acknowledged a fast rank's
versions on arrival while `keep_steps` or another group retained them. It also did without a group, if the
slow rank put one name at steps that the others omit.

**Cause.** One shard decided whether a name lags, from its acknowledgements or from any pending step. A
pending step shows that a name is ahead only if that step can still complete. The [earlier
comparison](lagging-name-with-a-pending-step.md) with the highest step excluded only the fastest rank.

**Fix.** In a run, a name lags only while it lacks the lowest pending step that no name has omitted. The node
finds that step in rounds: each shard returns the highest of its names' next steps, until the result stops
rising.

**Cost.** During a capacity shortage, the put of an acknowledged name with a pending step reads every shard,
usually once or twice, and each visits the stream's names. Beyond 8,192 names of the stream in a shard, or 16
rounds, the name counts as lagging.

**Test.** `test_slow_rank_with_keep_steps.py`.
