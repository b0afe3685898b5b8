"""A reader ends only after all its steps, and its ranks continue or fail together."""

import pytest
from snippets import READER, WRITER

pytestmark = pytest.mark.environments("2.12-openmpi")


@pytest.mark.parametrize(
    ("stream_options", "mode", "first_step"),
    [
        ({"until_consumed": ["adios2"], "keep_steps": 1}, "Write", 0),
        ({"until_consumed": ["adios2", "plot"]}, "Append", 2),
    ],
    ids=["keep-steps", "second-group"],
)
def test_reader_waits_although_consumed_steps_remain(workspace, stream_options, mode, first_step):
    workspace.cluster.connect().create_stream(workspace.get_stream("field.bp"), **stream_options)
    workspace.run_python(WRITER, values=[0, 1])
    assert workspace.run_python(READER) == [[0, 0], [1, 1]]
    error = workspace.start_python(READER, OpenTimeoutSecs=0).wait_for_failure()
    assert "no writer has opened it within OpenTimeoutSecs" in error

    (workspace.directory / "opening").unlink()
    reader = workspace.start_python(READER)
    workspace.wait_for_file(reader, "opening")
    workspace.run_python(WRITER, mode=mode, values=[7, 8])
    assert reader.wait_for_records() == [[first_step, 7], [first_step + 1, 8]]


def test_replaced_reader_gets_an_error_instead_of_the_end(workspace):
    source = """
    with io.open("field.bp", Mode.Read) as engine:
        pause()
        engine.begin_step()
    """
    workspace.run_python(WRITER, values=[0, 1])
    first_reader = workspace.start_python(source)
    workspace.wait_for_file(first_reader, "paused")
    assert workspace.run_python(READER) == [[0, 0], [1, 1]]
    workspace.create_file("resume")
    assert "the same ReaderGroup" in first_reader.wait_for_failure()


@pytest.mark.parametrize("group", ["adios2", ""])
def test_ranks_receive_the_same_steps_while_writers_replace_them(workspace, group):
    """Each writer ends below the steps of its predecessor, or above them."""
    writer = """
    for index, step_count in enumerate([6, 1, 4, 2] * 10 + [1]):
        io.set_parameter("AppendAfterSteps", "0")
        engine = io.open("field.bp", Mode.Append)
        for step in range(step_count):
            write_step(engine, -1 if index == 40 else index)
        engine.close()
    """
    # Rank 0 is the first to receive each step, and a Get would fail for a replaced one.
    reader = """
    Path("opening").touch()
    while True:
        with io.open("field.bp", Mode.Read) as engine:
            for step in iterate_steps(engine):
                value = float(io.available_variables()["T"]["Min"])
                assert communicator.allgather((step, value)) == [(step, value)] * rank_count
                time.sleep(0.001 * rank)
                if value < 0:
                    exit_without_close()
    """
    job = workspace.start_python(reader, rank_count=3, ReaderGroup=group)
    workspace.wait_for_file(job, "opening")
    workspace.run_python(writer)
    job.wait_for_records()


def test_reader_without_a_group_continues_after_its_step_has_retired(workspace):
    source = """
    with io.open("field.bp", Mode.Read) as engine:
        for step in iterate_steps(engine):
            if (rank, step) == (1, 0):
                pause()
            try:
                values = read_array(engine)
            except RuntimeError as error:
                values = "retired" if "retired" in str(error) else str(error)
            if rank == 1:
                print_record([step, values])
    """
    workspace.run_python(WRITER, values=[0, 1, 2])
    monitor = workspace.start_python(source, rank_count=2, ReaderGroup="")
    workspace.wait_for_file(monitor, "paused")
    client, stream = workspace.cluster.connect(), workspace.get_stream("field.bp")
    client.retire(f"{stream}/0", 1)
    client.retire(f"{stream}/0", 2)
    workspace.create_file("resume")
    assert monitor.wait_for_records() == [[0, "retired"], [2, [2]]]


@pytest.mark.parametrize("closing_rank", [0, 1])
def test_step_that_one_rank_abandons_is_delivered_again(workspace, closing_rank):
    source = """
    try:
        with io.open("field.bp", Mode.Read) as engine:
            for step in iterate_steps(engine):
                if (rank, step) == (options["closing_rank"], 1):
                    break
    except RuntimeError as error:
        print_record(f"on rank {options['closing_rank']}, " in str(error))
    """
    workspace.run_python(WRITER, values=[0, 1, 2])
    assert workspace.run_python(source, rank_count=2, closing_rank=closing_rank) == [True]
    assert workspace.run_python(READER) == [[1, 1], [2, 2]]
