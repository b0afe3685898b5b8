"""Shapes, attributes, variables and step numbers behave as with BP5."""

import numpy as np
import pytest
from installations import PROGRAM_DIRECTORY
from snippets import READER, WRITER

import rostrum

pytestmark = pytest.mark.environments("2.12-openmpi")

ATTRIBUTE_WRITER = """
io.define_attribute(options["attribute"], "1")
"""
ATTRIBUTE_READER = """
with io.open("field.bp", Mode.Read) as engine:
    for _ in range(options["step_count"]):
        assert engine.begin_step() == StepStatus.OK
        print_record(sorted(io.available_attributes()))
        engine.end_step()
        Path("has_read").touch()
"""


@pytest.mark.parametrize("rank_count", [1, 2])
def test_array_has_its_shape_at_the_end_of_the_step(workspace, rank_count):
    writer = """
    variable = io.define_variable("T", np.zeros(1), [2], [0], [2])
    with io.open("field.bp", Mode.Write) as engine:
        engine.begin_step()
        for index in range(rank, 2, rank_count):
            variable.set_selection([[2 * index], [2]])
            engine.put(variable, np.array([1.0, 2.0]) + 2 * index, Mode.Sync)
        variable.set_shape([4])
        engine.end_step()
    """
    reader = """
    with io.open("field.bp", Mode.Read) as engine:
        for _ in iterate_steps(engine):
            print_record(read_array(engine))
    """
    workspace.run_python(writer, rank_count=rank_count)
    assert workspace.run_python(reader) == [[1, 2, 3, 4]]


def test_latest_change_of_an_attribute_counts(workspace):
    program = workspace.installation.compile_program(PROGRAM_DIRECTORY / "attribute_changes.cc")
    reader = """
    with adios2.Stream(io, "field.bp", "r") as stream:
        for _ in stream.steps():
            print_record(float(stream.read_attribute("time")))
    """
    changing_ranks = [-1, 0, 0, 2, 1, -1, 0, 2, -1, 1]
    workspace.start_program(program, *changing_ranks, rank_count=3).wait_for_success()
    assert workspace.run_python(reader) == [0, 1, 2, 3, 4, 4, 6, 7, 7, 9]


def test_running_reader_loses_the_attributes_of_replaced_steps(workspace):
    workspace.run_python(ATTRIBUTE_WRITER + WRITER, attribute="scale", values=[0], closes=False)
    reader = workspace.start_python(ATTRIBUTE_READER, step_count=2)
    workspace.wait_for_file(reader, "has_read")
    workspace.run_python(ATTRIBUTE_WRITER + WRITER, attribute="unit", values=[0])
    assert reader.wait_for_records() == [["scale"], ["unit"]]


def read_attributes_after_append(workspace, reads_before_append):
    workspace.run_python(ATTRIBUTE_WRITER + WRITER, attribute="scale", values=[0])
    if reads_before_append:
        workspace.run_python(ATTRIBUTE_READER, step_count=1)
    workspace.run_python(ATTRIBUTE_WRITER + WRITER, attribute="unit", values=[1], mode="Append")
    if not reads_before_append:
        workspace.run_python(ATTRIBUTE_READER, step_count=1)
    return workspace.run_python(ATTRIBUTE_READER, step_count=1)


def test_append_continues_the_attributes_of_an_unread_step(workspace):
    assert read_attributes_after_append(workspace, False) == [["scale", "unit"]]


class MissingAttributeError(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=MissingAttributeError, reason="they retire with the step")
def test_append_continues_the_attributes_of_a_consumed_step(workspace):
    if (names := read_attributes_after_append(workspace, True)) != [["scale", "unit"]]:
        raise MissingAttributeError(names)


def test_step_of_release_0_4_is_read_and_continued(workspace):
    # Format 1: row-major, the global float64 array T with one block, and the string attribute unit.
    variable = b"\1T" + bytes([10, 2, 1, 1, 1, 1, 0, 1, 1, 0, 0, 0])
    attribute = b"\4unit" + bytes([14, 1, 1]) + b"\2mm"
    metadata = np.frombuffer(b"\1\0\1" + variable + b"\1" + attribute, np.uint8)
    client, stream = workspace.cluster.connect(), workspace.get_stream("field.bp")
    client.create_stream(stream, until_consumed=["adios2"])
    arrays = {"T": rostrum.Block(np.array([7.0]), 0, 1), ".adios2": metadata}
    client.put(f"{stream}/0", arrays, step=0, run=client.begin_run(stream, 1).id)
    workspace.run_python(WRITER, values=[8], mode="Append")
    assert workspace.run_python(READER, ReaderGroup="") == [[0, 7], [1, 8]]
    workspace.run_python(ATTRIBUTE_READER, step_count=1)
    assert workspace.run_python(ATTRIBUTE_READER, step_count=1) == [["unit"]]


def test_closed_reader_leaves_no_variable(workspace):
    source = """
    with io.open("field.bp", Mode.Read) as engine:
        for _ in iterate_steps(engine):
            values = read_array(engine)
    io.set_engine("bp5")
    with adios2.Stream(io, "refined.bp", "w") as stream:
        stream.write("T", np.repeat(values, 2))
    with adios2.FileReader("refined.bp") as reader:
        print_record(reader.read("T").tolist())
    """
    workspace.run_python(WRITER, values=[5])
    assert workspace.run_python(source) == [[5, 5]]


@pytest.mark.parametrize(("engine", "expected"), [("rostrum", [1, 2, 3]), ("sst", [0, 1, 2])])
def test_current_step_of_a_writer_between_steps(workspace, engine, expected):
    source = """
    with io.open("field.bp", Mode.Write) as engine:
        for _ in range(3):
            write_step(engine, 0)
            print_record(engine.current_step())
    """
    assert workspace.run_python(source, engine=engine, run_options=["--replace", "sst"]) == expected
