"""Programs of other projects, the example, and the commands that load the engine."""

import json
import sys

import numpy as np
import pytest
from installations import ENVIRONMENT_NAMES, PROGRAM_DIRECTORY, Installation

from harness import SOURCE_DIRECTORY, make_environment, run_program


def run_stream_script(workspace, *arguments, **options):
    return workspace.start_script("python_stream.py", *arguments, **options).wait_for_success()


def test_python_module_with_replaced_sst(workspace):
    options = {"run_options": ["--replace", "SST"]}
    run_stream_script(workspace, "write", "sst", "data", **options)
    run_stream_script(workspace, "write", "bp5", "file.bp", **options)
    expected = run_stream_script(workspace, "read", "bp5", "file.bp", **options)
    assert expected.count("step 2") > 0
    assert run_stream_script(workspace, "read", "sst", "data", **options) == expected


def test_reorganize_in_and_out(workspace):
    installation = workspace.installation
    program = "adios2_reorganize_mpi" if installation.has_mpi else "adios2_reorganize"

    def reorganize(source, destination, rank_count):
        engines = ["bp5" if name.endswith(".bp") else "rostrum" for name in (source, destination)]
        arguments = [source, destination, engines[0], "", engines[1], ""]
        arguments.append(workspace.count_ranks(rank_count))
        command = [installation.prefix / "bin" / program, *arguments]
        workspace.start_program(*command, rank_count=rank_count).wait_for_success()

    run_stream_script(workspace, "write-global", "bp5", "input.bp")
    for middle, output in [("middle.bp", "expected.bp"), ("stream", "actual.bp")]:
        reorganize("input.bp", middle, 3)
        reorganize(middle, output, 2)
    expected = run_stream_script(workspace, "read", "bp5", "expected.bp")
    assert expected.count("step 2") > 0
    assert run_stream_script(workspace, "read", "bp5", "actual.bp") == expected


def test_unsupported_calls_raise_errors_that_name_the_cause(workspace):
    lines = workspace.start_script("python_errors.py").wait_for_success().splitlines()
    outcomes = dict(json.loads(line) for line in lines if line.startswith("["))
    for label, expected in {
        "parameter": 'parameter AsyncWrite is "perhaps"',
        "space": '/none"',
        "random access": "does not support Mode::ReadRandomAccess",
        "no step": "NotReady",
        "early end": "EndStep was called without BeginStep",
        "nested step": "BeginStep was called again",
        "box": 'start (4) and count (3) exceed the shape (6) of variable "x"',
        "block": 'the block id is 1, but variable "x" has 1 blocks',
        "step selection": "only the current step is readable",
        "put": "open mode not valid",
        "result": "[0.0, 1.0, 2.0, 3.0, 4.0, 5.0]",
        "late get": "between BeginStep and EndStep",
        "end": "EndOfStream",
    }.items():
        assert expected in outcomes[label], label


def test_rostrum_clients_read_the_global_arrays(workspace):
    stream = workspace.directory.name
    workspace.run_exchange("write", "ignored", 3, steps=1, Stream=stream)
    workspace.run_exchange("read", "other", 1, output="actual", Stream=stream, ReaderGroup="")
    (line,) = (line for line in workspace.read_outputs("actual") if line.startswith("plane:"))
    plane = workspace.cluster.connect().get_step(stream).read("plane")
    np.testing.assert_array_equal(plane, np.array(line.split()[1:], "f4").reshape(13, 11))


# The other environments have Fortran modules of a newer gfortran.
@pytest.mark.environments("2.11-mpich")
def test_fortran_writer(workspace):
    prefix, program = workspace.installation.prefix, workspace.directory / "writer"
    options = [f"-I{prefix}/include/adios2/fortran", f"-L{prefix}/lib", f"-Wl,-rpath,{prefix}/lib"]
    source = PROGRAM_DIRECTORY / "fortran_writer.f90"
    run_program("gfortran", source, *options, "-ladios2_fortran", "-o", program)
    for engine in ["bp5", "rostrum"]:
        workspace.start_program(program, engine, "data.bp").wait_for_success()
        workspace.run_exchange("read", "data.bp", 2, engine=engine, output=engine)
    assert "step 1" in workspace.read_outputs("bp5")
    assert workspace.read_outputs("rostrum") == workspace.read_outputs("bp5")


def test_native_step_is_refused(workspace):
    stream, client = workspace.directory.name, workspace.cluster.connect()
    client.create_stream(stream)
    client.put(f"{stream}/0", {"x": np.ones(3)}, step=0, run=client.begin_run(stream, 1).id)
    reader = workspace.start_exchange("read", "data.bp", 2, output="actual", Stream=stream)
    assert "the step was not written through ADIOS2" in reader.wait_for_failure()


@pytest.mark.environments("2.12-serial")
def test_engine_is_chosen_by_the_version_that_the_program_loads(workspace, tmp_path):
    if "2.11-mpich" not in ENVIRONMENT_NAMES:
        pytest.skip("needs two versions of ADIOS2")
    run_stream_script(workspace, "write", "bp5", "file.bp")
    run_stream_script(workspace, "write", "rostrum", "data")
    run_program("cp", "-r", workspace.installation.directory / "rostrum", tmp_path)
    workspace.installation = Installation("2.11-mpich", tmp_path)
    error = workspace.start_script("python_stream.py", "read", "rostrum", "data").wait_for_failure()
    assert "the program uses ADIOS2 2.11" in error
    assert "rostrum adios2 build" in error

    workspace.installation.build_engine()
    expected = run_stream_script(workspace, "read", "bp5", "file.bp")
    assert run_stream_script(workspace, "read", "rostrum", "data") == expected


@pytest.mark.environments("2.11-mpich")
def test_installed_wheel(workspace, tmp_path):
    wheels = list(SOURCE_DIRECTORY.glob("dist/rostrum_staging-*.whl"))
    if not wheels:
        pytest.skip("needs `make host-wheel`")
    run_program(sys.executable, "-m", "venv", tmp_path / "environment")
    options = ["--no-index", "--find-links", SOURCE_DIRECTORY / "dist"]
    run_program(tmp_path / "environment/bin/pip", "install", *options, "rostrum-staging")
    executable = tmp_path / "environment/bin/rostrum"
    workspace.installation = Installation("2.11-mpich", tmp_path, executable).build_engine()
    outputs = []
    for engine in ["bp5", "rostrum"]:
        run_stream_script(workspace, "write", engine, "data.bp")
        outputs.append(run_stream_script(workspace, "read", engine, "data.bp"))
    assert outputs[0] == outputs[1]


@pytest.mark.environments("2.12-openmpi")
def test_heat_example(workspace):
    directory = SOURCE_DIRECTORY / "examples/adios2"
    solver = workspace.installation.compile_program(directory / "heat.cc")
    workspace.start_program(solver, directory / "adios2.xml", rank_count=3).wait_for_success()
    environment = make_environment(workspace.cluster.space)
    output = run_program(sys.executable, directory / "spectrum.py", env=environment).stdout
    rows = np.array([line.split() for line in output.splitlines()[1:]], float)
    # The solver's update multiplies the mode with wave number k along both axes by this factor.
    factors = [1 - 4 * 0.2 * (1 - np.cos(2 * np.pi * k / 128)) for k in (1, 4)]
    expected = [[step, *(factor ** (10 * step) for factor in factors)] for step in range(10)]
    np.testing.assert_allclose(rows, expected, atol=1e-6)


@pytest.mark.environments("warpx")
def test_warpx_into_openpmd_api_while_a_node_dies(fault_workspace):
    workspace, options = fault_workspace, {"run_options": ["--replace", "sst"]}
    warpx = [workspace.installation.prefix / "bin/warpx.3d", PROGRAM_DIRECTORY / "warpx_inputs.txt"]

    def list_results(reader):
        lines = reader.wait_for_success().splitlines()
        return [line for line in lines if line.startswith(("iteration", "array"))]

    workspace.start_program(*warpx, "output.openpmd_backend=bp5").wait_for_success()
    expected = list_results(workspace.start_script("openpmd_reader.py", "diags/output/openpmd.bp5"))
    assert sum(line.startswith("iteration") for line in expected) == 6

    name = "diags/output/openpmd"  # openPMD-api opens it without the extension.
    parameters = ["output.openpmd_backend=sst", "output.adios2_engine.parameters.Node=n0"]
    writer = workspace.start_program(*warpx, *parameters, **options)
    client, pattern = workspace.cluster.connect("n1"), workspace.get_stream(name) + "/*"
    workspace.cluster.wait_until(lambda: list(client.list_versions(pattern)), timeout=300)
    workspace.cluster.get_node("n0").kill()
    reader = workspace.start_script("openpmd_reader.py", f"{name}.sst", **options)
    assert list_results(reader) == expected
    writer.wait_for_success()
