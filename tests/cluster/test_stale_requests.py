"""A frozen node that resumes must not apply a client's old request to newer versions."""

import pytest

import rostrum


def resume_and_drain_requests(node):
    node.resume()
    node.wait_for_state("up")
    # The node handles its sessions in turn, so these calls complete after the old request.
    client = node.connect()
    for index in range(20):
        client.put(f"marker/{index}", b"")


def test_delayed_rollback_spares_the_next_run(start_cluster):
    cluster = start_cluster(5)
    client = cluster.connect("n4")
    for step in (1, 2):
        client.put("snapshot/0", b"first run", step=step)
    cluster.nodes[4].freeze()
    client.retire_after_step("snapshot/*", 1)
    client.put("snapshot/0", b"second run", step=2)
    resume_and_drain_requests(cluster.nodes[4])
    assert bytes(client.get("snapshot/0", step=2).data) == b"second run"
    with pytest.raises(rostrum.RetiredError):
        client.get("snapshot/0", version=2)


@pytest.mark.parametrize(
    ("sequence", "error"),
    [
        (5, rostrum.AlreadyExistsError),
        (4, rostrum.StaleSequenceError),
        (None, rostrum.InvalidArgumentError),
    ],
)
def test_duplicate_of_a_refused_put_does_not_commit_after_a_deletion(
    start_cluster, sequence, error
):
    cluster = start_cluster(5)
    client = cluster.connect("n4")
    client.put("snapshot/0", b"first run", sequence=5)
    client.close_stream("snapshot")
    cluster.nodes[4].freeze()
    with pytest.raises(error):
        client.put("snapshot/0", b"refused", sequence=sequence)
    client.delete_stream("snapshot")
    resume_and_drain_requests(cluster.nodes[4])
    assert client.put("snapshot/0", b"second run").version == 1


def test_event_of_a_deleted_stream_does_not_acknowledge_a_new_version(shared_cluster):
    client = shared_cluster.connect()
    client.create_stream("snapshot", until_consumed=["analysis"])
    client.put("snapshot/0", b"first run")
    with client.subscribe(["snapshot/*"], group="analysis") as subscription:
        event = subscription.poll(60)
        client.delete_stream("snapshot")
        client.create_stream("snapshot", until_consumed=["analysis"])
        client.put("snapshot/0", b"second run")
        with pytest.raises(rostrum.NotFoundError, match="deleted"):
            event.ack()
    assert bytes(client.get("snapshot/0", version=1).data) == b"second run"
    client.ack("snapshot/0", 1, group="analysis")
    with pytest.raises(rostrum.RetiredError):
        client.get("snapshot/0", version=1)


@pytest.mark.parametrize(
    ("change", "revert"),
    [
        (
            lambda client, **options: client.delete_stream("snapshot", **options),
            lambda client: client.create_stream("snapshot"),
        ),
        (
            lambda client, **options: client.update_stream("snapshot", keep_last=1, **options),
            lambda client: client.update_stream("snapshot", keep_last=None),
        ),
    ],
    ids=["delete", "update"],
)
def test_stream_call_that_timed_out_does_not_override_a_later_one(start_cluster, change, revert):
    cluster = start_cluster(5)
    first_client, second_client = cluster.connect("n4"), cluster.connect("n3")
    first_client.create_stream("snapshot")
    cluster.nodes[4].freeze()
    with pytest.raises(rostrum.UnavailableError):
        change(first_client, timeout=0.2)
    change(second_client)
    revert(second_client)
    for payload in (b"first", b"second"):
        second_client.put("snapshot/0", payload)
    resume_and_drain_requests(cluster.nodes[4])
    assert bytes(second_client.get("snapshot/0", version=1).data) == b"first"


@pytest.mark.parametrize("shared_memory", [True, False])
def test_queued_event_does_not_deliver_a_recreated_stream(shared_cluster, stream, shared_memory):
    client = shared_cluster.connect(shared_memory=shared_memory)
    for _ in range(8):
        client.put(f"{stream}/0", b"1" * 200_000, step=1)
    with client.subscribe([f"{stream}/*"]) as subscription:
        assert [subscription.poll(60).version for _ in range(2)] == [1, 2]
        client.delete_stream(stream)
        for _ in range(8):
            client.put(f"{stream}/0", b"2" * 200_000, step=2)
        assert {event.object.step for event in subscription if event.object} <= {1}
