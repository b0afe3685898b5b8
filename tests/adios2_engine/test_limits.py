"""Programs that exceed limits of a space which ADIOS2's own engines do not have."""

import concurrent.futures

import pytest
from snippets import WRITER

pytestmark = pytest.mark.environments("2.12-openmpi")


@pytest.mark.parametrize("is_asynchronous", [False, True])
def test_any_number_of_blocks_is_delivered(workspace, is_asynchronous):
    """Only the middle rank has too many blocks for an object. Its neighbors overlap them."""
    array = """
    name = "/data/100/particles/electrons/momentum/x"
    shape = [60_010, 2, 3]
    first_rows = [range(0, 20), range(5, 60_005), range(60_000, 60_010)]
    values = np.arange(np.prod(shape), dtype=float).reshape(shape)
    """
    writer = """
    variable = io.define_variable(name, values, shape, [0, 0, 0], [1, 2, 3])
    with io.open("field.bp", Mode.Write) as engine:
        engine.begin_step()
        for row in first_rows[rank]:
            variable.set_selection([[row, 0, 0], [1, 2, 3]])
            engine.put(variable, values[row] + rank / 4, Mode.Sync)
        engine.end_step()
    """
    reader = """
    expected = values.copy()
    for writer_rank, rows in enumerate(first_rows):
        expected[rows] = values[rows] + writer_rank / 4
    generator = np.random.default_rng(1)
    with adios2.Stream(io, "field.bp", "r") as stream:
        for _ in stream.steps():
            np.testing.assert_array_equal(stream.read(name), expected)
            for _ in range(5):
                start = generator.integers(shape)
                count = generator.integers(shape - start) + 1
                box = tuple(map(slice, start, start + count))
                actual = stream.read(name, start.tolist(), count.tolist())
                np.testing.assert_array_equal(actual, expected[box])
            print_record([stream.read(name, block_id=id).flat[0] for id in [19, 21, 60_021]])
    """
    workspace.run_python(array + writer, rank_count=3, AsyncWrite=is_asynchronous)
    assert workspace.run_python(array + reader) == [[6 * 19, 6 * 6 + 0.25, 6 * 60_001 + 0.5]]


class StreamLimitError(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=StreamLimitError, reason="nothing deletes a stream")
@pytest.mark.tmpfs
def test_consumed_outputs_do_not_block_new_ones(fault_workspace):
    client = fault_workspace.cluster.connect()

    def create_consumed_stream(index):
        stream = fault_workspace.get_stream(f"output{index}.bp")
        client.create_stream(stream, until_consumed=["adios2"])
        client.close_stream(stream)

    with concurrent.futures.ThreadPoolExecutor(32) as executor:
        list(executor.map(create_consumed_stream, range(4096)))
    writer = fault_workspace.start_python(WRITER, values=[0])
    if writer.wait_for_exit() != 0:
        assert "the space has its limit of 4096 streams" in writer.read_log()
        raise StreamLimitError
