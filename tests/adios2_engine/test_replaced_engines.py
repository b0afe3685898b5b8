"""With `--replace`, the engine behaves as the one that the program has selected."""

import pytest
from installations import PROGRAM_DIRECTORY

pytestmark = pytest.mark.environments("2.12-openmpi")


def test_ssc_reader_keeps_its_handles_and_places_its_memory_globally(workspace):
    program = workspace.installation.compile_program(PROGRAM_DIRECTORY / "ssc_coupling.cc")
    offsets = [10000 * step + 100 * index for step in range(3) for index in range(12)]
    expected = [value for first in offsets for value in [0, 0, 0, 0, 0, first + 9, first + 10, 0]]
    job = workspace.start_program(program, rank_count=2, run_options=["--replace", "ssc"])
    assert job.wait_for_records() == expected


@pytest.mark.environments("2.11-mpich", "2.12-openmpi")
def test_ssc_is_replaced_after_an_io_without_mpi(workspace):
    source = """if True:
    import adios2
    from mpi4py import MPI
    adios = adios2.Adios()
    io = adios.declare_io("coupling")
    io.set_engine("SSC")
    with io.open("field", adios2.bindings.Mode.Write, MPI.COMM_WORLD) as engine:
        print(engine.impl.Type())
    """
    command = [workspace.installation.python, "-c", source]
    job = workspace.start_program(*command, rank_count=1, run_options=["--replace", "ssc"])
    assert job.wait_for_success().split() == ["Rostrum"]


def test_sst_writer_may_reuse_a_large_deferred_block(workspace):
    writer = """
    length = 1 << 20
    scratch = np.zeros(length)
    with io.open("field.bp", Mode.Write) as engine:
        engine.begin_step()
        for name, value in [("u", 1.0), ("v", 2.0)]:
            variable = io.define_variable(name, scratch, [length], [0], [length])
            scratch[:] = value
            engine.put(variable, scratch)
        engine.end_step()
    """
    reader = """
    with io.open("field.bp", Mode.Read) as engine:
        for _ in iterate_steps(engine):
            print_record([list(set(read_array(engine, name))) for name in "uv"])
    """
    options = {"engine": "sst", "run_options": ["--replace", "sst"]}
    workspace.run_python(writer, **options)
    assert workspace.run_python(reader, **options) == [[[1], [2]]]
