"""After a rollback of one name, `begin_run` reports no first start, and retires nothing."""

import contextlib

import rostrum


def check_other_names_are_kept(start_cluster, index_name):
    client = start_cluster(3).connect("n0")
    client.create_stream("field", until_consumed=["analysis"])
    run = client.begin_run("field", name_count=3)
    for step in (1, 2, 3):
        for name in (index_name, "field/0", "field/1"):
            client.put(name, b"state", step=step, run=run.id)
    with client.subscribe("field/0", complete_steps=True) as subscription:
        assert [subscription.poll(30).object.step for _ in range(3)] == [1, 2, 3]

    client.retire_after_step(index_name, 0)
    with contextlib.suppress(rostrum.RetiredError):
        client.begin_run("field", name_count=3)
    versions = [(info.name, info.version) for info in client.list_versions("field/*")]
    assert len(versions) == 6, "begin_run has retired unconsumed versions as at a first start"


def test_begin_run_retires_nothing(start_cluster):
    check_other_names_are_kept(start_cluster, "field")
