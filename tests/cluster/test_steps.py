"""Blocks, get_step and reads of global arrays."""

import contextlib
import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import rostrum
from harness import UNHEDGED_FAILURE_TIMEOUT
from payloads import sum_node_field
from rostrum import Block
from selections import (
    DTYPES,
    assert_same_bytes,
    make_array,
    make_output,
    make_selection,
    select_elements,
)


def split_unevenly(random, shape):
    """Return boxes, some of them empty, that tile `shape`."""
    axes = []
    for length in shape:
        cuts = [0, *sorted(random.integers(0, length + 1, random.integers(3))), length]
        axes.append([slice(start, stop) for start, stop in itertools.pairwise(cuts)])
    return list(itertools.product(*axes))


def make_block(random, field, box):
    """Return a block whose ghost cells have other values than the field."""
    interior = field[box]
    ghost = random.integers(0, 3, (field.ndim, 2)) * random.integers(2)
    data = make_array(random, tuple(interior.shape + ghost.sum(axis=1)), field.dtype)
    inner = zip(ghost[:, 0], interior.shape, strict=True)
    data[tuple(slice(width, width + length) for width, length in inner)] = interior
    data = np.asarray(data, order=random.choice(["C", "F"]))
    return Block(data, [axis.start for axis in box], field.shape, ghost=ghost)


def put_slabs(client, stream, field, slab_count, step=1, **options):
    rows = np.array_split(np.arange(len(field)), slab_count)
    return [
        client.put(
            f"{stream}/{rank}",
            {"c": Block(field[indexes], (indexes[0], *[0] * (field.ndim - 1)), field.shape)},
            step=step,
            **options,
        )
        for rank, indexes in enumerate(rows)
    ]


@pytest.mark.parametrize("seed", range(8))
def test_reads_match_numpy(shared_cluster, stream, seed):
    random = np.random.default_rng(seed)
    writers = [node.connect() for node in shared_cluster.nodes]
    readers = [*writers, shared_cluster.connect(shared_memory=False)]
    for number, shape in enumerate([(17,), (0, 3), (9, 11), (6, 5, 7), (4, 3, 2, 5), (70, 60, 80)]):
        field = make_array(random, shape, DTYPES[random.integers(len(DTYPES))])
        blocks = [make_block(random, field, box) for box in split_unevenly(random, shape)]
        name_count = int(random.integers(1, len(blocks) + 1))
        for rank in range(name_count):
            payload = {"rank": rank, "c": blocks[rank::name_count]}
            writers[rank % 3].put(f"{stream}/{rank}", payload, step=number)

        step = readers[random.integers(4)].get_step(stream, name_count=name_count)
        assert (step.step, step.run, len(step.blocks("c"))) == (number, 0, len(blocks))
        assert step.arrays["c"] == rostrum.GlobalArray(shape, field.dtype)
        assert_same_bytes(step.read("c"), field)
        selections = [make_selection(random, shape) for _ in range(12)]
        results = step.read_many([("c", selection) for selection in selections])
        for selection, result in zip(selections, results, strict=True):
            expected = select_elements(field, selection)
            assert_same_bytes(result, expected, (shape, selection))
            out = make_output(random, expected)
            step.read("c", selection, out=out)
            assert_same_bytes(out, expected, (shape, selection))
    writers[0].delete_stream(stream)


def test_plain_arrays_are_joined_in_natural_order(shared_cluster, stream):
    client = shared_cluster.connect()
    names = [stream, *(f"{stream}/{rank}" for rank in [0, 1, 2, 10, 11, 100])]
    parts = [np.random.rand(count, 3) for count in [1, 4, 0, 30_000, 2, 5, 3]]
    run = client.begin_run(stream, len(names) + 1)
    client.put(f"{stream}/log", b"no array", step=5, run=run.id)
    for index in reversed(range(len(names))):
        client.put(names[index], {"x": parts[index], "index": index}, step=5, run=run.id)
    step = client.get_step(stream)
    assert (step.step, step.run, step.names) == (5, run.id, [*names, f"{stream}/log"])
    assert sorted(step.arrays) == ["index", "x"] and "y" not in step.arrays
    assert step.blocks("x")[3] == rostrum.BlockInfo(names[3], (5, 0), (30_000, 3))
    x, indexes = step.read_many([("x", np.s_[3::5, 1]), "index"])
    assert_same_bytes(x, np.concatenate(parts)[3::5, 1])
    assert indexes.tolist() == list(range(len(names)))
    assert step.get(f"{stream}/log").data == b"no array"
    assert_same_bytes(step.get(names[1], array="x").data, parts[1])
    with pytest.raises(rostrum.NotFoundError, match="no name"):
        step.get(f"{stream}/3")
    with pytest.raises(rostrum.InvalidArgumentError, match='no array "y"'):
        step.read("y")


def test_get_returns_blocks_as_arrays(shared_cluster, stream):
    client = shared_cluster.connect()
    data = np.arange(6.0)
    client.put(f"{stream}/one", Block(data, 2, 9, ghost=1), step=1)
    blocks = [Block(data[:2], 0, 9), Block(data[:3], 6, 9)]
    client.put(f"{stream}/many", {"": blocks, "d": Block(data, 0, 6)}, step=1)
    for one, many in [
        client.get_many([f"{stream}/one", f"{stream}/many"]),
        [client.get(f"{stream}/one"), client.get(f"{stream}/many")],
    ]:
        assert_same_bytes(one.data, data)
        np.testing.assert_equal(many.data, {"": [data[:2], data[:3]], "d": data})
    assert client.get(f"{stream}/many", array="d", selection=-1).data == 5
    with pytest.raises(rostrum.InvalidArgumentError, match="has 2 blocks"):
        client.get(f"{stream}/many", array="")
    assert client.get_step(stream, name_count=2).read().tolist() == [0, 1, 1, 2, 3, 4, 0, 1, 2]


@pytest.mark.parametrize(
    ("dtype", "valid_value", "invalid_value"),
    [("f2", np.inf, 1e9), ("U2", "ab", "abc"), ("U2", "", 1), ("S2", b"ab", b"abc")],
)
def test_fill_value_is_never_truncated(shared_cluster, stream, dtype, valid_value, invalid_value):
    client = shared_cluster.connect()
    client.put(f"{stream}/0", Block(np.zeros(1, dtype), 0, 2), step=1)
    step = client.get_step(stream, name_count=1)
    assert step.read(fill_value=valid_value)[1] == valid_value
    with pytest.raises(rostrum.InvalidArgumentError, match="fill_value"):
        step.read(fill_value=invalid_value)


def test_gaps_need_a_fill_value(shared_cluster, stream):
    client = shared_cluster.connect()
    client.put(stream, {"c": Block(np.ones((2, 2), "i2"), (1, 1), (3, 4))}, step=1)
    step = client.get_step(stream, name_count=1)
    assert step.read("c", np.s_[1:, 1:3]).tolist() == [[1, 1], [1, 1]]
    with pytest.raises(rostrum.InvalidArgumentError, match="do not cover"):
        step.read("c", np.s_[1:, 1:])
    assert step.read("c", np.s_[:2], fill_value=-7).tolist() == [[-7] * 4, [-7, 1, 1, -7]]
    out = np.ones(8, "i2")
    step.read("c", np.s_[0], out=out[::2], fill_value=0)
    assert out.tolist() == [0, 1] * 4
    for fill_value in [0.5, np.nan, 2**20, [1, 2], "x"]:
        with pytest.raises(rostrum.InvalidArgumentError, match="fill_value"):
            step.read("c", fill_value=fill_value)


@pytest.mark.parametrize(
    ("second", "message"),
    [
        (Block(np.ones((2, 2)), (1, 1), (4, 4)), "overlap"),
        (Block(np.ones((2, 2), "f4"), (2, 2), (4, 4)), "different dtypes"),
        (Block(np.ones((2, 2)), (2, 2), (4, 5)), "different global shapes"),
        (np.ones((2, 2)), "must both be blocks"),
    ],
    ids=["overlap", "dtype", "global_shape", "plain"],
)
def test_conflicts_name_both_blocks(shared_cluster, stream, second, message):
    client = shared_cluster.connect()
    client.put(f"{stream}/0", {"c": Block(np.ones((2, 2)), (0, 0), (4, 4)), "d": 1}, step=1)
    client.put(f"{stream}/1", {"c": second, "d": 2}, step=1)
    step = client.get_step(stream, name_count=2)
    for access in [lambda: step.read("c", np.s_[0, 0]), lambda: step.arrays["c"]]:
        with pytest.raises(rostrum.InvalidArgumentError, match=f'/0" .*/1" .*{message}'):
            access()
    assert step.read("d").tolist() == [1, 2]


@pytest.mark.parametrize(
    ("geometry", "message"),
    [
        (((3, 0), (4, 4)), 'array "c" .* lies outside'),
        (((0,), (4, 4)), "one value for each axis"),
        (((-1, 0), (4, 4)), r"the start of data\['c'\] is \(-1, 0\)"),
        (((0, 0), (4.0, 4)), "global_shape"),
        (((0, 0), (4, 4), 2), "more ghost cells"),
        (((0, 0), (4, 4), [1]), "each of the 2 axes"),
    ],
)
def test_put_refuses_an_invalid_block(shared_cluster, geometry, message):
    with pytest.raises(rostrum.InvalidArgumentError, match=message):
        shared_cluster.connect().put("invalid", {"c": Block(np.ones((2, 2)), *geometry)})


@pytest.mark.parametrize("has_run", [True, False])
def test_get_step_finds_only_complete_steps(shared_cluster, stream, has_run):
    client = shared_cluster.connect()
    put_options = {"run": client.begin_run(stream, 2).id} if has_run else {}
    options = {} if has_run else {"name_count": 2}
    with pytest.raises(rostrum.NotFoundError):
        client.get_step(stream, **options)
    for number in range(1, 40):
        client.put(f"{stream}/0", number, step=number, **put_options)
        if number in (1, 2, 4):
            client.put(f"{stream}/1", number, step=number, **put_options)
            assert client.get_step(stream, **options).read().tolist() == [number] * 2
    assert client.get_step(stream, **options).step == 4
    assert client.get_step(stream, 2, **options).read().tolist() == [2, 2]
    for number in [3, 5, 99]:
        with pytest.raises(rostrum.NotFoundError, match=f"step {number} .* not complete"):
            client.get_step(stream, number, wait=True, timeout=0.1, **options)

    old_step = client.get_step(stream, 1, **options)
    for rank in range(2):
        client.retire(f"{stream}/{rank}", 1)
        with pytest.raises(rostrum.RetiredError):
            client.get_step(stream, 1, **options)
    assert old_step.arrays[""].shape == (2,)

    put = threading.Timer(0.2, client.put, [f"{stream}/1", 6], {"step": 6, **put_options})
    put.start()
    assert client.get_step(stream, 6, wait=True, **options).read().tolist() == [6, 6]
    put.join()


def test_stream_without_a_run_needs_name_count(shared_cluster, stream):
    client = shared_cluster.connect()
    client.put(stream, 1, step=1)
    for options in [{}, {"step": 1}, {"name_count": 0}]:
        with pytest.raises(rostrum.InvalidArgumentError, match="name_count"):
            client.get_step(stream, **options)
    with pytest.raises(rostrum.InvalidArgumentError, match="name_count"):
        client.subscribe_steps(stream).poll()


def test_stage_restarts_on_another_rank_count(shared_cluster, stream):
    client = shared_cluster.connect()
    field = np.random.rand(12, 5)
    first_run = client.begin_run(stream, 3)
    put_slabs(client, stream, field, 3, step=1, run=first_run.id)
    client.put(f"{stream}/2", {"c": Block(field[8:], (8, 0), field.shape)}, 2, run=first_run.id)
    second_run = client.begin_run(stream, 2)
    step = client.get_step(stream)
    assert (step.step, step.run, len(step.names)) == (second_run.step, first_run.id, 3)
    assert_same_bytes(step.read("c", np.s_[6:]), field[6:])
    put_slabs(client, stream, -field, 2, step=2, run=second_run.id)
    step = client.get_step(stream)
    assert (step.step, step.run, len(step.names)) == (2, second_run.id, 2)
    assert_same_bytes(step.read("c"), -field)


def test_newest_step_never_mixes_runs_or_goes_stale(shared_cluster, stream):
    writer, reader = shared_cluster.connect("n0"), shared_cluster.connect("n1")
    writer.create_stream(stream, keep_steps=2)
    complete_steps = []

    def run_stage():
        for name_count in [5, 3, 8] * 8:
            run = writer.begin_run(stream, name_count)
            for number in range((run.step or 0) + 1, (run.step or 0) + 4):
                is_abandoned = number == (run.step or 0) + 3
                for rank in range(name_count - is_abandoned):
                    block = Block(np.array([[run.id, number]]), (rank, 0), (name_count, 2))
                    writer.put_async(f"{stream}/{rank}", block, step=number, run=run.id)
                writer.flush()
                complete_steps.extend([] if is_abandoned else [number])

    with ThreadPoolExecutor() as pool:
        stage = pool.submit(run_stage)
        while not stage.done():
            min_step = max(complete_steps, default=0)
            step = reader.get_step(stream, wait=True)
            assert step.step >= min_step
            with contextlib.suppress(rostrum.RetiredError):
                assert step.read().tolist() == [[step.run, step.step]] * len(step.names)
        stage.result()
    assert reader.get_step(stream).read().shape == (8, 2)


def test_step_never_reads_a_recreated_stream(start_cluster):
    cluster = start_cluster()
    client = cluster.connect()
    put_slabs(client, "field", np.zeros((4, 5000)), 2)
    step = client.get_step("field", name_count=2)
    client.delete_stream("field")
    cluster.wait_for_status(lambda status: sum_node_field(status, "ram_used_bytes") == 0)
    put_slabs(client, "field", np.ones((4, 5000)), 2)
    for access in [lambda: step.read("c"), lambda: step.get("field/0")]:
        with pytest.raises(rostrum.NotFoundError, match="deleted"):
            access()


def test_step_of_many_names_with_long_records(shared_cluster, stream):
    client = shared_cluster.connect()
    for rank in range(1500):
        block = Block(np.full(3, rank), 3 * rank, 4500)
        client.put_async(f"{stream}/{rank}", {"c" * 600: block}, 7, {"text": "x" * 5000})
    client.flush()
    step = client.get_step(stream, name_count=1500)
    assert_same_bytes(step.read("c" * 600), np.arange(4500) // 3)
    client.delete_stream(stream)


@pytest.mark.parametrize("ram", ["256MiB", "16MiB"], ids=["ram", "disk"])
def test_boxes_move_alone(start_cluster, ram):
    cluster = start_cluster(5, ram=ram, failure_timeout=UNHEDGED_FAILURE_TIMEOUT)
    field = np.random.rand(240, 160, 160)
    put_slabs(cluster.connect("n0"), "field", field, 2)
    step = cluster.connect("n4").get_step("field", name_count=2)
    for selection in [np.s_[7], np.s_[:, 7], np.s_[:, :, 7], np.s_[100:140, 60:92, 60:92]]:
        sent_bytes = sum_node_field(cluster.get_usage(), "sent_bytes")
        assert_same_bytes(step.read("c", selection), field[selection])
        sent_bytes = sum_node_field(cluster.get_usage(), "sent_bytes") - sent_bytes
        assert sent_bytes <= 1.25 * field[selection].nbytes + 2 * 4096


@pytest.mark.parametrize("ram", ["256MiB", "16MiB"], ids=["ram", "disk"])
def test_boxes_survive_a_holder(start_cluster, ram):
    cluster = start_cluster(5, ram=ram)
    field = np.random.rand(240, 160, 160)
    put_slabs(cluster.connect("n0"), "field", field, 2)
    step = cluster.connect("n4").get_step("field", name_count=2)
    assert_same_bytes(step.read("c", np.s_[:, 7]), field[:, 7])
    cluster.nodes[0].freeze()
    assert_same_bytes(step.read("c"), field)
    assert_same_bytes(cluster.connect("n3").get_step("field", name_count=2).read("c"), field)


def test_lost_block_is_reported_and_never_filled(start_cluster):
    cluster = start_cluster(5, failure_timeout="2s")
    client = cluster.connect("n4")
    client.create_stream("field", tolerated_failures=0)
    for rank, writer in enumerate([cluster.connect("n0"), client]):
        writer.put(f"field/{rank}", {"c": Block(np.ones(9), 9 * rank, 18), "x": rank}, step=1)
    early_step = client.get_step("field", name_count=2)
    cluster.nodes[0].kill()
    with pytest.raises(rostrum.LostError, match="field/0"):
        early_step.read("c")
    late_step = client.get_step("field", name_count=2)
    for step in [early_step, late_step]:
        assert step.read("c", np.s_[9:]).tolist() == [1] * 9
        for array, options in [("c", {}), ("c", {"fill_value": 0}), ("x", {})]:
            with pytest.raises(rostrum.LostError, match="field/0"):
                step.read(array, **options)


def test_blocks_survive_an_export(start_cluster):
    cluster = start_cluster()
    client = cluster.connect()
    field = np.random.rand(6, 4)
    random = np.random.default_rng(1)
    blocks = [make_block(random, field, np.s_[row : row + 2, 0:4]) for row in (0, 2, 4)]
    client.put("field/0", {"c": blocks}, step=1, run=client.begin_run("field", 1).id)
    archive = cluster.directory / "field.archive"
    cluster.run_cli("export", "field", archive)
    client.delete_stream("field")
    cluster.run_cli("import", archive)
    assert_same_bytes(client.get_step("field").read("c"), field)
