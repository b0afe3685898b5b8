# The first create_stream retired versions, or was refused after a closure

Found by an independent tester (a model). `create_stream(keep_last=1)` after ten puts retired nine versions without
`force`. After closing and reopening an undeclared stream, its first `create_stream` failed as already existing.

**Causes.** Only updates counted the versions at stake. A closure added an entry that looked like a declaration.

**Fixes.** A first creation with a condition asks every shard for the versions that would retire without a further put
or acknowledgement. The stricter rule of updates would refuse a consumer that declares its group just after the
producer's first put. `min_age` counts as elapsed, and `keep_steps` counts the steps of all shards.
My first version counted them per name, and a second tester (a model) showed that it missed streams with one name per step. A closure's
entry is marked as implicit, and the first creation sets its options.

**Cost.** One stored field, and a read of the controller and of every shard per first creation. A lost shard is not
counted if no other shard has a name of the stream.

**A lost shard.** A creation beside a shard that was only cut off retired that shard's versions on its return. Refusing the creation
would break the promise that a new stream can be created while a shard is lost (`test_recover.py` does so with `keep_last`).
The entry now records that a shard was not counted. A shard that applies such an entry, and has versions of the stream, stores its log time.
Sweeps, age checks and floors skip the versions up to that time, until an update with `force` sets a condition. A put or a declared group's acknowledgement still
releases the version that it concerns, as after a counted creation. Exempting them from those too would keep every consumed version, and
one version of each name, for ever. Counting when the shard applies the entry would be an unbounded step.

It costs one field in the map and one in the shard's snapshot. Spared versions take capacity and quota, and nothing reports them. An archive has
them, and [so does its restore](import-of-spared-versions.md).

**Test.** `test_first_stream_creation.py`, whose last two tests failed before, and `UncountedCreationSparesEarlierVersionsAlsoAfterASnapshot`.
