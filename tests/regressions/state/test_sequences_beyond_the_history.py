"""Sequences commit at most once, also where a name's bounded history no longer has them."""

import pytest

import rostrum


def test_sequence_without_a_step_survives_a_long_rollback(start_cluster):
    client = start_cluster(3).connect()
    client.create_stream("output", keep_last=1)
    steps = [index * index for index in range(1, 401)]
    for step in steps[:-1]:
        client.put("output/0", b"state", step=step, sequence=step)
    client.put("output/0", b"summary", sequence=steps[-2] + 1)
    client.put("output/0", b"state", step=steps[-1], sequence=steps[-1])
    client.retire_after_step("output/*", steps[9])
    for step in steps[10:-1]:
        client.put("output/0", b"repeat", step=step, sequence=step)
    with pytest.raises(rostrum.AlreadyExistsError):
        client.put("output/0", b"summary", sequence=steps[-2] + 1)


def test_oldest_input_is_new_after_many_others(start_cluster):
    client = start_cluster(3, shards=1).connect()
    client.put("input/oldest", b"")
    input_count = 8_200
    for index in range(input_count):
        client.put_async(f"input/other/{index}", b"")
    client.flush(timeout=None)
    with client.subscribe("input/other/*") as subscription:
        for _ in range(input_count):
            client.put_async("output/0", b"", sequence=subscription.poll(60).sequence)
    client.flush(timeout=None)
    with client.subscribe("input/oldest") as subscription:
        client.put("output/0", b"", sequence=subscription.poll(60).sequence)


def test_import_keeps_the_sequences_of_many_inputs(start_cluster, tmp_path):
    cluster = start_cluster(1, shards=1, tolerated_failures=0)
    client = cluster.connect()
    client.create_stream("output", keep_last=1)
    input_count = 20_000
    for index in range(input_count):
        client.put_async(f"input/{index}", b"")
    client.flush(timeout=None)
    with client.subscribe("input/*") as subscription:
        sequences = [subscription.poll(60).sequence for _ in range(input_count)]
    unprocessed = sequences[::1_000]
    del sequences[::1_000]
    for sequence in sequences:
        client.put_async("output/0", b"", sequence=sequence)
    client.flush(timeout=None)
    cluster.run_cli("export", "output", tmp_path / "archive")
    client.delete_stream("output")
    cluster.run_cli("import", tmp_path / "archive")
    for sequence in sequences[::100]:
        with pytest.raises(rostrum.AlreadyExistsError):
            client.put("output/0", b"", sequence=sequence)
    for sequence in unprocessed:
        client.put("output/0", b"", sequence=sequence)


def test_imported_merged_rollback_spares_a_later_sequence(start_cluster, tmp_path):
    cluster = start_cluster(1, shards=1, tolerated_failures=0)
    client = cluster.connect()
    client.retire_after_step("output/0", 1)
    client.retire("output/0", client.put("output/0", b"state", step=10, sequence=10).version)
    for _ in range(2):
        client.retire_after_step("output/0", 20)
    for _ in range(1_024):  # The first two rollbacks then merge.
        client.retire_after_step("output/1", 5)
    cluster.run_cli("export", "output", tmp_path / "archive")
    client.delete_stream("output")
    cluster.run_cli("import", tmp_path / "archive")
    with pytest.raises(rostrum.AlreadyExistsError):
        client.put("output/0", b"repeat", step=10, sequence=10)


@pytest.mark.parametrize("offset", [0, 1])
def test_surviving_sequence_is_refused_with_a_higher_step(start_cluster, offset):
    client = start_cluster(3).connect()
    client.create_stream("output", keep_last=1)
    steps = [index * index for index in range(1, 401)]
    for step in steps:
        client.put("output/0", b"state", step=step, sequence=step + offset)
    client.retire_after_step("output/*", steps[9])
    with pytest.raises((rostrum.AlreadyExistsError, rostrum.StaleSequenceError)):
        client.put("output/0", b"repeat", step=steps[10], sequence=steps[9] + offset)
