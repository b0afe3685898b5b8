"""`event.sequence`, and integer sequences across rollbacks and deleted input streams."""

import pickle

import pytest

import rostrum

pytestmark = pytest.mark.tmpfs


@pytest.fixture
def client(shared_cluster):
    return shared_cluster.connect()


def poll_events(client, pattern, group, event_count):
    with client.subscribe(pattern, group=group) as subscription:
        return [subscription.poll(60) for _ in range(event_count)]


def put_output(client, name, event):
    """Return whether the output of `event` was new."""
    try:
        client.put(name, b"output", step=event.object.step, sequence=event.sequence)
    except rostrum.AlreadyExistsError:
        return False
    return True


def test_event_sequences_commit_once_in_any_order(client, stream):
    for step in range(4):
        for rank in range(2):
            client.put(f"{stream}/{rank}", bytes(100_000 * rank), step=step)
    events = poll_events(client, f"{stream}/*", "analysis", 8)
    assert all(put_output(client, f"{stream}_output", event) for event in reversed(events))
    redelivered = poll_events(client, f"{stream}/*", "analysis", 8)
    assert not any(put_output(client, f"{stream}_output", event) for event in redelivered)
    assert put_output(client, f"{stream}_other_output", events[0])
    sequence = pickle.loads(pickle.dumps(events[0].sequence))
    with pytest.raises(rostrum.AlreadyExistsError):
        client.put_async(f"{stream}_output", bytes(200_000), sequence=sequence).result()


def test_new_group_reprocesses_the_history(client, stream):
    client.put(f"{stream}/0", b"input", step=1)
    for group in ("first", "corrected"):
        (event,) = poll_events(client, f"{stream}/*", group, 1)
        assert put_output(client, f"{stream}_output", event)


def test_recreated_input_stream_has_new_sequences(client, stream):
    for _ in range(3):
        client.put(f"{stream}/0", b"input", step=1)
        (event,) = poll_events(client, f"{stream}/*", "analysis", 1)
        assert event.version == 1
        assert put_output(client, f"{stream}_output", event)
        client.delete_stream(stream)


def test_reused_integer_sequence_with_a_new_step_is_no_repeat(client, stream):
    client.put(stream, b"x", step=100, sequence=1)
    with pytest.raises(rostrum.InvalidArgumentError, match=r"step 200 .*event\.sequence"):
        client.put(stream, b"x", step=200, sequence=1)
    with pytest.raises(rostrum.AlreadyExistsError):
        client.put(stream, b"x", step=100, sequence=1)


@pytest.mark.parametrize("retired_versions", [[], [2], [2, 3]])
def test_rollback_forgets_integer_sequences(client, stream, retired_versions):
    for step in (100, 200, 300):
        client.put(f"{stream}/0", b"abandoned", step=step, sequence=step)
    for version in retired_versions:
        client.retire(f"{stream}/0", version)
    client.retire_after_step(f"{stream}/*", 100)
    for step in (200, 300):
        client.put(f"{stream}/0", b"repeated", step=step, sequence=step)
        assert bytes(client.get(f"{stream}/0", step=step).data) == b"repeated"
    for step in (100, 200, 300):
        with pytest.raises(rostrum.AlreadyExistsError):
            client.put(f"{stream}/0", b"x", step=step, sequence=step)


def test_sequences_survive_an_import_and_then_a_rollback(start_cluster, shared_cluster, tmp_path):
    client = shared_cluster.connect()
    for step in (1, 2, 3):
        client.put("input/0", b"input", step=step)
    events = poll_events(client, "input/*", "analysis", 3)
    assert put_output(client, "output/0", events[2]) and put_output(client, "output/0", events[0])
    target = start_cluster(3, shards=2)
    for stream in ("input", "output"):
        shared_cluster.run_cli("export", stream, tmp_path / stream)
        target.run_cli("import", tmp_path / stream)
    client = target.connect()
    events = poll_events(client, "input/*", "analysis", 3)
    assert [put_output(client, "output/0", event) for event in events] == [False, True, False]
    client.retire_after_step("output/*", 2)
    assert [put_output(client, "output/0", event) for event in events] == [False, False, True]


def test_version_that_is_put_after_an_import_has_a_new_sequence(
    shared_cluster, client, stream, tmp_path
):
    client.put(f"{stream}/0", b"exported", step=1)
    shared_cluster.run_cli("export", stream, tmp_path / "archive")
    for attempt in range(3):
        client.put(f"{stream}/0", bytes([attempt]), step=2)
        events = poll_events(client, f"{stream}/*", "analysis", 2)
        results = [put_output(client, f"{stream}_output", event) for event in events]
        assert results == [attempt == 0, True]
        client.delete_stream(stream)
        shared_cluster.run_cli("import", tmp_path / "archive")
