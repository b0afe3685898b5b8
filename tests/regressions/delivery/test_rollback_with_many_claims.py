"""A member keeps its names through a rollback, although its registration has several pages."""

import collections


def test_no_version_goes_to_two_members(start_cluster):
    cluster = start_cluster(3, shards=1, failure_timeout="20s")
    client = cluster.connect("n0")
    client.put("field/other", b"data", step=5)
    for index in range(15_000):
        client.put_async(f"field/{index}", b"data", step=1)
    client.flush()
    owner = cluster.connect("n1").subscribe("field/*", group="analysis")
    assert len({owner.poll().name for _ in range(15_001)}) == 15_001
    with owner, cluster.connect("n2").subscribe("field/*", group="analysis") as other_member:
        client.retire_after_step("field/other", 1)
        assert owner.poll().kind == "rollback"
        counts = collections.Counter()
        while event := other_member.poll(4):
            counts[event.kind] += 1
    assert counts["data"] == 0
