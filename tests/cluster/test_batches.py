"""get_many, list_versions and retire_all."""

import gc
import os
import random
import signal
import threading

import numpy as np
import pytest

import rostrum
from harness import UNHEDGED_FAILURE_TIMEOUT
from payloads import KIB, MIB, make_payload, sum_node_field


def put_samples(client, stream, sizes, **options):
    """Return the payloads by name."""
    payloads = {
        f"{stream}/{index}": make_payload(stream, index, size) for index, size in enumerate(sizes)
    }
    for name, payload in payloads.items():
        client.put_async(name, payload, **options)
    client.flush()
    return payloads


def check_samples(client, payloads, **options):
    names = random.Random(1).sample(list(payloads), len(payloads))
    objects = client.get_many(names, **options)
    assert [result.name for result in objects] == names
    assert [result.name for result in objects if result.data != payloads[result.name]] == []


def test_each_result_equals_that_of_get(shared_cluster, stream):
    client = shared_cluster.connect()
    records = np.zeros(3, [("id", "i4"), ("x", "f8")])
    values = [b"", b"bytes", 1.5, np.arange(6).reshape(2, 3), records, {}, np.ones(50_000)]
    values += [{"x": np.arange(4.0), "é": np.int8(3)}, np.array(["2020-01-01"], "M8[D]")]
    infos = [
        client.put(f"{stream}/{index % 4}", value, step=index, attrs={"index": [index]})
        for index, value in enumerate(values * 2)
    ]
    keys = [(info.name, info.version) for info in infos]
    for copy in [True, False]:
        objects = client.get_many([*keys, *infos, f"{stream}/1"], copy=copy)
        expected_objects = [client.get(*key, copy=copy) for key in [*keys, *keys, [f"{stream}/1"]]]
        for actual, expected in zip(objects, expected_objects, strict=True):
            assert repr(actual) == repr(expected)
            assert type(actual.data) is type(expected.data)
            np.testing.assert_equal(actual.data, expected.data)
            if isinstance(actual.data, np.ndarray):
                assert actual.data.dtype == expected.data.dtype
                assert actual.data.flags.writeable == copy
    assert client.get_many([]) == []


def test_results_do_not_share_their_field_names(shared_cluster, stream):
    client = shared_cluster.connect()
    records = np.zeros(3, [("id", ">i4"), ("points", [("x", "f8"), ("y", "f8")], (2,))])
    client.put(stream, records)
    renamed, other = client.get_many([stream, stream])
    renamed.data.dtype["points"].base.names = ("u", "v")
    renamed.data.dtype.names = ("a", "b")
    assert other.data.dtype == client.get(stream).data.dtype == records.dtype


def test_errors_take_the_position_of_their_key(shared_cluster, stream):
    client = shared_cluster.connect()
    for _ in range(2):
        client.put(stream, b"x")
    client.retire(stream, 1)
    keys = [(stream, 2), (stream, 1), f"{stream}/missing", (stream, 3), (stream, None)]
    assert [type(result) for result in client.get_many(keys, return_errors=True)] == [
        rostrum.Object,
        rostrum.RetiredError,
        rostrum.NotFoundError,
        rostrum.NotFoundError,
        rostrum.Object,
    ]
    with pytest.raises(rostrum.RetiredError, match=f'version 1 of name "{stream}"'):
        client.get_many(keys)
    for invalid_keys in [stream, None, [1], [(stream, 0)], [(stream, 1, 2)], ["a*"], [(1, 1)]]:
        with pytest.raises(rostrum.InvalidArgumentError):
            client.get_many(invalid_keys, return_errors=True)


def test_signal_interrupts_a_large_batch(shared_cluster, stream, request):
    # A shell's background job inherits an ignored SIGINT, and Python then installs no handler.
    previous_handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    request.addfinalizer(lambda: signal.signal(signal.SIGINT, previous_handler))
    client = shared_cluster.connect()
    payloads = put_samples(client, stream, [100] * 3000, attrs={"a": 1})
    keys = list(payloads) * 5
    gc.collect()  # Python discards a KeyboardInterrupt in a finalizer of earlier tests' garbage.
    for delay in [0.001, 0.005, 0.02, 0.06]:
        interrupt = threading.Timer(delay, os.kill, [os.getpid(), signal.SIGINT])
        with pytest.raises(KeyboardInterrupt):
            interrupt.start()
            while interrupt.is_alive():
                client.get_many(keys, return_errors=True)
            client.get_many(keys, return_errors=True)
    check_samples(client, payloads)


def test_epoch_hides_a_recreated_stream(shared_cluster, stream):
    client = shared_cluster.connect()
    put_samples(client, stream, [10, 10])
    listing = client.list_versions(f"{stream}/*")
    keys, epoch = list(listing), listing.epoch
    assert len(client.get_many(keys, epoch=epoch)) == 2
    client.delete_stream(stream)
    put_samples(client, stream, [20, 20])
    results = client.get_many(keys, epoch=epoch, return_errors=True)
    assert [type(result) for result in results] == [rostrum.NotFoundError] * 2


@pytest.mark.parametrize("shared_memory", [True, False])
def test_mixed_sizes_in_ram_and_on_disk(start_cluster, shared_memory):
    cluster = start_cluster(4, ram="32MiB", disk="1GB")
    sizes = [0, 1, 4 * KIB] * 500 + [64 * KIB, 64 * KIB + 1] * 200 + [MIB] * 40 + [20 * MIB] * 2
    payloads = put_samples(cluster.connect("n0"), "sample", sizes)
    cluster.wait_for_status(lambda status: sum_node_field(status, "disk_used_bytes") > 100 * MIB)
    for node in cluster.nodes[::3]:
        check_samples(node.connect(shared_memory=shared_memory), payloads)
    check_samples(cluster.connect("n3", shared_memory=shared_memory), payloads, copy=False)
    check_samples(cluster.connect(shared_memory=shared_memory), payloads, extend_timeout=True)


def test_large_attributes_exceed_no_message_limit(shared_cluster, stream):
    client = shared_cluster.connect()
    payloads = put_samples(client, stream, [8] * 1100, attrs={"text": "x" * 65_000})
    check_samples(client, payloads)
    assert [info.name for info in client.list_versions(f"{stream}/*")] == sorted(payloads)
    assert client.retire_all(f"{stream}/*") == len(payloads)


def test_later_epoch_moves_no_payload(start_cluster):
    cluster = start_cluster(4, failure_timeout=UNHEDGED_FAILURE_TIMEOUT)
    payloads = put_samples(cluster.connect("n0"), "sample", [4 * KIB] * 2000 + [200 * KIB] * 20)
    client = cluster.connect("n3")
    sent_bytes = [sum_node_field(cluster.get_usage(), "sent_bytes")]
    for _ in range(2):
        check_samples(client, payloads)
        sent_bytes.append(sum_node_field(cluster.get_usage(), "sent_bytes"))
    assert sent_bytes[0] < sent_bytes[1] == sent_bytes[2]


def test_latest_is_never_stale_while_versions_retire(shared_cluster, stream):
    writer, reader = shared_cluster.connect("n0"), shared_cluster.connect("n1")
    writer.create_stream(stream, keep_last=1)
    sizes = {f"{stream}/{index}": [100, 100_000][index % 2] for index in range(6)}
    acknowledged = {}

    def put_step(step):
        for name, size in sizes.items():
            acknowledged[name] = writer.put(name, make_payload(name, step, size), step=step).version

    put_step(0)
    producer = threading.Thread(target=lambda: [put_step(step) for step in range(1, 60)])
    producer.start()
    while producer.is_alive():
        min_versions = dict(acknowledged)
        for result in reader.get_many(sizes):
            assert result.version >= min_versions[result.name]
            assert result.data == make_payload(result.name, result.step, sizes[result.name])
    assert set(acknowledged.values()) == {60}


@pytest.mark.parametrize("fault", ["kill", "freeze"])
@pytest.mark.parametrize("node_name", ["n0", "n3"], ids=["holder", "own_node"])
def test_batch_calls_survive_a_node(start_cluster, fault, node_name):
    cluster = start_cluster(4)
    payloads = put_samples(cluster.connect("n0"), "sample", [4 * KIB] * 1500 + [300 * KIB] * 30)
    client = cluster.connect("n3")
    getattr(cluster.get_node(node_name), fault)()
    check_samples(client, payloads)
    assert [info.name for info in client.list_versions("sample/*")] == sorted(payloads)
    assert client.retire_all("sample/*") == len(payloads)


def test_lost_versions_are_listed_and_reported(start_cluster):
    cluster = start_cluster(5, failure_timeout="2s")
    client = cluster.connect("n4")
    client.create_stream("sample", tolerated_failures=0)
    lost_names = put_samples(cluster.connect("n0"), "sample", [100, 100_000])
    client.put("sample/intact", b"intact")
    cluster.nodes[0].kill()
    *errors, intact = client.get_many([*lost_names, "sample/intact"], return_errors=True)
    assert [type(error) for error in errors] == [rostrum.LostError] * 2
    assert intact.data == b"intact"
    assert [len(info.replicas) for info in client.list_versions("sample/*")] == [0, 0, 1]
    assert client.retire_all("sample/*") == 3


def test_listing_has_every_retained_version_in_order(shared_cluster, stream):
    client = shared_cluster.connect()
    futures = [
        client.put_async(f"{stream}/{name}", os.urandom(step % 9), step=step, attrs={"n": name})
        for name, count in [("many", 1300), *((str(index), 2) for index in range(3000))]
        for step in range(count)
    ]
    expected = sorted(
        (info.name, info.version, info.step, info.size, info.attrs)
        for info in (future.result() for future in futures)
    )
    client.retire(*expected.pop(7)[:2])
    for pattern, prefix in [(f"{stream}/{end}", f"{stream}/{end[:-1]}") for end in ["*", "1*"]]:
        assert [
            (info.name, info.version, info.step, info.size, info.attrs)
            for info in client.list_versions(pattern)
        ] == [entry for entry in expected if entry[0].startswith(prefix)]
    assert [info.version for info in client.list_versions(f"{stream}/many")] == [*range(1, 1301)]
    assert sum(info.name.startswith(stream) for info in client.list_versions()) == len(expected)
    assert list(client.list_versions("absent/*")) == []
    with pytest.raises(rostrum.InvalidArgumentError):
        list(client.list_versions(stream))


def test_retire_all_retires_exactly_the_earlier_matching_versions(shared_cluster, stream):
    client = shared_cluster.connect()
    for index in range(1500):
        client.put_async(f"{stream}/a/{index % 2}", b"x")
    client.put(f"{stream}/b", b"kept")
    assert client.retire_all(f"{stream}/a/*") == 1500
    with pytest.raises(rostrum.RetiredError):
        client.get(f"{stream}/a/0")
    assert client.put(f"{stream}/a/0", b"later").version == 751
    remaining = [(info.name, info.version) for info in client.list_versions(f"{stream}/*")]
    assert remaining == [(f"{stream}/a/0", 751), (f"{stream}/b", 1)]
    for pattern in ["*", stream, ""]:
        with pytest.raises(rostrum.InvalidArgumentError):
            client.retire_all(pattern)
    assert client.retire_all(f"{stream}/b") == 1
    assert client.retire_all(f"{stream}/b") == 0
