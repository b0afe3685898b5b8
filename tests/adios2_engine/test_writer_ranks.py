"""The ranks of a writer complete a step together, or all fail."""

import contextlib

import pytest
from installations import Workspace
from snippets import READER

pytestmark = pytest.mark.environments("2.12-openmpi")


@pytest.mark.parametrize("putting_ranks", [[0], [1], []], ids=["rank-0", "rank-1", "none"])
def test_close_completes_a_step_that_some_ranks_have_not_begun(workspace, putting_ranks):
    writer = """
    engine = io.open("mesh.bp", Mode.Write)
    io.define_attribute("unit", "mm")
    variable = io.define_variable("x", np.zeros(1), [2], [0], [2])
    if rank in options["putting_ranks"]:
        engine.put(variable, np.array([1.5, 2.5]), Mode.Sync)
    engine.close()
    """
    reader = """
    with adios2.Stream(io, "mesh.bp", "r") as stream:
        for _ in stream.steps():
            arrays = {name: stream.read(name).tolist() for name in stream.available_variables()}
            print_record([stream.read_attribute("unit"), arrays])
    """
    workspace.run_python(writer, rank_count=2, putting_ranks=putting_ranks)
    assert workspace.run_python(reader) == [["mm", {"x": [1.5, 2.5]} if putting_ranks else {}]]


@pytest.mark.parametrize("is_asynchronous", [False, True])
def test_failed_put_of_one_rank_fails_every_rank(workspace, is_asynchronous):
    source = """
    engine = io.open("field.bp", Mode.Write)
    length = [1, 200_000][rank]
    variable = io.define_variable("T", np.zeros(1), [], [], [length])
    engine.begin_step()
    engine.put(variable, np.zeros(length), Mode.Sync)
    for call in [engine.end_step, engine.close]:
        try:
            call()
        except RuntimeError as error:
            print_record([rank, "max_bytes" in str(error)])
    """
    client, stream = workspace.cluster.connect(), workspace.get_stream("field.bp")
    client.create_stream(stream, until_consumed=["adios2"], max_bytes=1_000_000)
    options = {"rank_count": 2, "CallTimeoutSecs": 10, "AsyncWrite": is_asynchronous}
    assert sorted(workspace.run_python(source, **options)) == [[0, True], [1, True]]
    assert not client.get_stream(stream).closed


@pytest.mark.parametrize("closing_rank", [0, 1])
def test_early_close_of_one_rank_fails_every_rank(workspace, closing_rank):
    source = """
    try:
        with io.open("field.bp", Mode.Write) as engine:
            for step in range(2 if rank == options["closing_rank"] else 4):
                write_step(engine, step)
    except RuntimeError as error:
        print_record(str(error))
    """
    expected = f'rostrum: "field.bp": rank {closing_rank} has called Close instead of step 2'
    assert workspace.run_python(source, rank_count=2, closing_rank=closing_rank) == [expected] * 2
    assert workspace.cluster.connect().get_step(workspace.get_stream("field.bp")).step == 1


def test_fast_ranks_do_not_fill_the_space(installation, start_cluster, disk_directory):
    source = """
    lengths = [1 << 18, 1 << 19]  # A step has 6.3 MB, and the space holds 53 MB.
    start, count = sum(lengths[:rank]), lengths[rank]
    variable = io.define_variable("T", np.zeros(1), [sum(lengths)], [start], [count])
    with io.open("field.bp", Mode.Write) as engine:
        for step in range(40):
            time.sleep(2 if (rank, step) == (1, 0) else 0)
            engine.begin_step()
            engine.put(variable, np.full(count, float(step)), Mode.Sync)
            engine.end_step()
    """
    cluster = start_cluster(3, ram="32MB", disk="64MB")
    with contextlib.closing(Workspace(installation, cluster, disk_directory)) as workspace:
        reader = workspace.start_python(READER)
        workspace.run_python(source, rank_count=2)
        assert reader.wait_for_records() == [[step, step] for step in range(40)]
