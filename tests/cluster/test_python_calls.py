"""The arguments, results and errors of the Python client's calls."""

import numpy as np
import pytest

import rostrum
from harness import wait_until


@pytest.fixture(scope="module")
def client(shared_cluster):
    return shared_cluster.connect()


def is_retired(client, name, version):
    try:
        client.stat(name, version)
    except rostrum.RetiredError:
        return True
    return False


def test_selectors_and_metadata(client, stream):
    attrs = {"größe": np.float32(1.5), "box": np.arange(2), "nested": {"a": [None, "\x1b"]}}
    for step, data in [(10, b"a"), (10, b"b"), (-3, b"c")]:
        client.put(stream, data, step=step, attrs=attrs)
    assert client.get(stream).data == b"c"
    assert client.get(stream, version=np.int64(1)).data == b"a"
    assert client.get(stream, step=10).data == b"b"
    assert client.get(stream, newer_than=2).step == -3
    with pytest.raises(rostrum.NotFoundError):
        client.get(stream, newer_than=3, wait=True, timeout=0.5)
    info = client.stat(stream)
    assert info.attrs == {"größe": 1.5, "box": [0, 1], "nested": {"a": [None, "\x1b"]}}
    assert len({replica.rack for replica in info.replicas}) == 2


def test_sequence_commits_once(client, stream):
    client.put(stream, b"a", sequence=5)
    with pytest.raises(rostrum.AlreadyExistsError):
        client.put(stream, b"b", sequence=5)
    with pytest.raises(rostrum.StaleSequenceError):
        client.put_async(stream, b"c", sequence=4).result()
    assert client.get(stream).data == b"a"


def test_async_puts_commit_in_order_from_a_reused_buffer(client, stream):
    buffer = np.empty(100_000)
    futures = []
    for index in range(20):
        buffer[:] = index
        futures.append(client.put_async(stream, buffer[: 1 if index % 2 else None]))
    for index, future in enumerate(futures):
        assert future.result().version == index + 1
        assert future.done()
        assert (client.get(stream, index + 1).data == index).all()


def test_list_is_ordered(client, stream):
    names = [f"{stream}/{index}" for index in range(1500)]
    for future in [client.put_async(name, b"") for name in names]:
        future.result()
    assert [info.name for info in client.list(f"{stream}/*")] == sorted(names)


def test_stream_life_cycle(client, stream):
    for _ in range(2):
        client.create_stream(stream, keep_last=1, min_age=3600)
    with pytest.raises(rostrum.AlreadyExistsError):
        client.create_stream(stream, keep_last=2)
    client.put(stream, b"a")
    client.put(stream, b"b")
    assert not is_retired(client, stream, 1)
    client.update_stream(stream, min_age=None, force=True)
    wait_until(lambda: is_retired(client, stream, 1))
    assert not is_retired(client, stream, 2)
    client.delete_stream(stream)
    with pytest.raises(rostrum.NotFoundError):
        client.get(stream)


def test_group_resumes_after_its_acknowledgements(client, stream):
    name = f"{stream}/0"
    client.create_stream(stream, until_consumed=["analysis"])
    for data in (b"a", b"b", b"c", b"d"):
        client.put(name, data)
    client.retire(name, 1)
    with client.subscribe(f"{stream}/*", group="analysis") as subscription:
        retired, first = subscription.poll(), subscription.poll()
        assert (retired.kind, retired.version, retired.last_version, retired.object) == (
            "retired",
            1,
            1,
            None,
        )
        assert (first.kind, first.name, first.object.data) == ("data", name, b"b")
        retired.ack()
        first.ack()
    client.close_stream(stream)
    with client.subscribe([f"{stream}/*"], group="analysis", copy=False) as subscription:
        assert [bytes(event.object.data) for event in subscription] == [b"c", b"d"]
        assert subscription.ended


def test_poll_returns_none_at_timeout(client, stream):
    with client.subscribe(stream) as subscription:
        assert subscription.poll(0) is None
        assert subscription.poll(0.1) is None
        client.put(stream, b"a")
        assert subscription.poll().version == 1


def test_rollback_to_complete_step(client, stream):
    pattern = f"{stream}/*"
    assert client.find_complete_step(pattern, name_count=2) is None
    for rank, step in [(0, 10), (1, 10), (0, 20)]:
        client.put(f"{stream}/{rank}", b"", step=step)
    assert client.find_complete_step(pattern, name_count=2) == 10
    client.retire_after_step(pattern, 10)
    assert is_retired(client, f"{stream}/0", 2)


@pytest.mark.parametrize(
    ("call", "message"),
    [
        (lambda client: client.put("", b""), "name has 0 bytes"),
        (lambda client: client.put(b"a", b""), "name is b'a'"),
        (lambda client: client.put("\ud800", b""), "name is"),
        (lambda client: client.put("a", b"", step=1.5), "step is 1.5"),
        (lambda client: client.put("a", b"", step=2**63), "step is 9223372036854775808"),
        (lambda client: client.put("a", b"", attrs={"x": object()}), "attrs"),
        (lambda client: client.put("a", b"", attrs={1: 2}), "string keys"),
        (lambda client: client.put("a", b"", attrs={"x": "y" * 70000}), "limit"),
        (lambda client: client.get("a", version=-1), "version is -1"),
        (lambda client: client.get("a", version=1, step=1), "step"),
        (lambda client: client.get("a", timeout=float("nan")), "timeout is nan"),
        (lambda client: client.allocate("a", (-1,), "f4"), "shape is -1"),
        (lambda client: client.list("a*b"), "pattern"),
        (lambda client: client.subscribe("a", start="now"), "start is 'now'"),
        (lambda client: client.create_stream("a", durability="tape"), "durability is 'tape'"),
        (lambda client: client.update_stream("a", keep=1), "'keep'"),
    ],
)
def test_invalid_argument_is_named(client, call, message):
    with pytest.raises(rostrum.InvalidArgumentError, match=message):
        call(client)


def test_closed_client_refuses_calls(shared_cluster):
    with shared_cluster.connect() as client:
        pass
    with pytest.raises(rostrum.CancelledError):
        client.get("a")
