"""A consumer receives a complete step as "incomplete", and retires it unread.

Trigger: `retire_after_step` with a pattern that is narrower than its stream and matches about 4,000
names of one shard, while another name's version of a pending step has retired. The rollback itself
retires nothing. There is no fault.

Cause: RunTable::UncountRetiredVersions (src/directory/runs/state/run_table.cc) stops at
kMaxVisitCost, and replaces the step's count by that of its live versions. That also drops the
retired versions of the names that the pattern does not match.
"""

import pytest


def check_step_is_delivered(start_cluster, rank_count):
    cluster = start_cluster(3, shards=1)
    client = cluster.connect("n0")
    client.create_stream("field", until_consumed=["analysis"])
    run = client.begin_run("field", name_count=rank_count + 1)

    def put_ranks(step):
        for rank in range(rank_count):
            client.put_async(f"field/rank/{rank}", b"state", step=step, run=run.id)
        client.flush()

    put_ranks(1)
    for step in (1, 2, 3):
        client.put("field/mesh", b"mesh", step=step, run=run.id)
    client.ack("field/mesh", 2, "analysis")  # Its consumer does not wait for the ranks.
    client.retire_after_step("field/rank/*", 1)
    put_ranks(2)
    put_ranks(3)

    kinds = []
    with client.subscribe("field/rank/0", group="analysis", complete_steps=True) as subscription:
        while len(kinds) < 3:
            event = subscription.poll(30)
            if event.kind != "rollback":
                kinds.append(event.kind)
    assert kinds == ["data"] * 3, "every name has put steps 1 to 3, and none was rolled back"


@pytest.mark.xfail(strict=False)
@pytest.mark.tmpfs
def test_complete_step_arrives_as_data(start_cluster):
    check_step_is_delivered(start_cluster, rank_count=4000)
