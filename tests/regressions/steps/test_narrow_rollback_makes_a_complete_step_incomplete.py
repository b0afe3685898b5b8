"""A rollback of some names of a run keeps the count that other names have added to a step."""

import pytest

import rostrum


@pytest.mark.tmpfs
@pytest.mark.parametrize("mesh_name", ["field/mesh", "field"])
def test_complete_step_arrives_as_data(start_cluster, mesh_name):
    rank_count = 4000  # More than one log entry visits.
    client = start_cluster(3, shards=1).connect("n0")
    client.create_stream("field", until_consumed=["analysis"])
    run = client.begin_run("field", name_count=rank_count + 1)

    def put_ranks(step):
        for rank in range(rank_count):
            client.put_async(f"field/rank/{rank}", b"state", step=step, run=run.id)
        client.flush()

    put_ranks(1)
    for step in (1, 2, 3):
        client.put(mesh_name, b"mesh", step=step, run=run.id)
    client.ack(mesh_name, 2, "analysis")  # Its consumer does not wait for the ranks.
    if mesh_name == "field":
        client.retire_after_step("field/*", 1)
    else:
        with pytest.raises(rostrum.InvalidArgumentError, match="a single name"):
            client.retire_after_step("field/rank/*", 1)
    put_ranks(2)
    put_ranks(3)

    with client.subscribe("field/rank/0", group="analysis", complete_steps=True) as subscription:
        assert [subscription.poll(30).kind for _ in range(3)] == ["data"] * 3
