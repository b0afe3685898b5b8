# Regenerated versions yield to awaited ones

Found by an independent tester (a model). Three nodes were 72% full of versions with lineage. After one node
failed, 18 of its 43 versions could not be read, although their input was live and two workers ran.

**Cause.** A regenerated version is served only from a stored replica, and the live nodes were too small for
one copy of every version.

**Fix.** When an awaited regeneration does not fit, its shard asks the shards to evict regenerated replicas. A
shard chooses the newest that nobody has looked up lately, after it has checked the workers and the inputs,
through the whole chain. Copies that producers put are never evicted. Refusing such puts instead would have
removed the capacity that lineage saves. A first version evicted the third output of a chain only while its
input had a replica; such outputs accumulated, and reads timed out again.

**Cost.** In such a space a version can be recomputed many times, and needs its workers until it has replicas.
Reading 153 versions of three-stage chains in random order took 18 s with `failure_timeout` 2 s. An output
whose regenerated inputs do not fit together still waits for capacity.

**Test.** `test_versions_stay_readable_if_the_live_nodes_cannot_hold_them_all` in
`tests/regressions/lineage/test_lineage_in_full_space.py`.
