"""The program exchange.cc must print the same through the engine as through BP5."""

import itertools

import pytest

WRITER_COUNT = 3
READER_COUNT = 2


def read_through_bp5(workspace, *writes, **read_options):
    """Return the reader's output after `writes`, each of which is (mode, rank_count, options)."""
    for mode, rank_count, options in writes:
        workspace.run_exchange(mode, "file.bp", rank_count, engine="bp5", **options)
    workspace.run_exchange(
        "read", "file.bp", READER_COUNT, engine="bp5", output="expected", **read_options
    )
    return workspace.read_outputs("expected")


def read_stream(workspace, output="actual", **options):
    workspace.run_exchange("read", "data.bp", READER_COUNT, output=output, **options)
    return workspace.read_outputs(output)


def assert_same_lines(actual, expected):
    for index, (actual_line, expected_line) in enumerate(itertools.zip_longest(actual, expected)):
        assert actual_line == expected_line, f"line {index}, after {actual[index - 3 : index]}"


def list_steps(workspace, output):
    lines = (workspace.directory / f"{output}.0").read_text().splitlines()
    return [int(line.split()[1]) for line in lines if line.startswith("step ")]


def wait_until_retired(workspace):
    client = workspace.cluster.connect()
    pattern = workspace.get_stream("data.bp") + "/*"
    workspace.cluster.wait_until(lambda: not list(client.list_versions(pattern)))


@pytest.mark.parametrize(
    ("write_options", "read_options"),
    [
        ({"seed": 1, "steps": 12}, {}),
        ({"seed": 2, "steps": 2, "large": 1, "AsyncWrite": "true"}, {}),
        ({"seed": 3, "order": "column"}, {}),
        ({"seed": 4, "order": "column"}, {"order": "column"}),
    ],
    ids=["row-major", "large-asynchronous", "column-to-row", "column-major"],
)
def test_concurrent_reader_sees_what_bp5_shows(workspace, write_options, read_options):
    reader = workspace.start_exchange(
        "read", "data.bp", READER_COUNT, output="actual", OpenTimeoutSecs=300, **read_options
    )
    workspace.run_exchange("write", "./data.bp", WRITER_COUNT, **write_options)
    reader.wait_for_success()
    expected = read_through_bp5(workspace, ("write", WRITER_COUNT, write_options), **read_options)
    assert_same_lines(workspace.read_outputs("actual"), expected)
    assert list_steps(workspace, "actual") == list(range(write_options.get("steps", 4)))
    wait_until_retired(workspace)


def test_append_continues_and_rolls_back(workspace):
    writes = [
        ("append", 1, {"seed": 1, "steps": 2}),
        ("append", 1, {"seed": 2, "steps": 3}),
        ("append", 1, {"seed": 3, "steps": 2, "AppendAfterSteps": 3}),
        ("append", 1, {"seed": 4, "steps": 1, "AppendAfterSteps": -2}),
        ("append", 1, {"seed": 5, "steps": 1, "AppendAfterSteps": 100}),
    ]
    for mode, rank_count, options in writes:
        workspace.run_exchange(mode, "data.bp", rank_count, **options)
    assert_same_lines(read_stream(workspace), read_through_bp5(workspace, *writes))
    assert list_steps(workspace, "actual") == list(range(6))


def test_append_on_another_rank_count(workspace):
    workspace.run_exchange("write", "data.bp", 3, steps=1)
    workspace.run_exchange("append", "data.bp", 2, steps=1)
    # BP5 crashes when it reads what several ranks have appended, so each
    # step is compared with a file of its own.
    for step, rank_count in enumerate([3, 2]):
        workspace.run_exchange("write", "file.bp", rank_count, engine="bp5", steps=step + 1)
        workspace.run_exchange("read", "file.bp", 1, engine="bp5", output=f"file{step}")
    workspace.run_exchange("read", "data.bp", 1, output="actual")
    second_file = workspace.read_outputs("file1")
    expected = workspace.read_outputs("file0") + second_file[second_file.index("step 1") :]
    assert_same_lines(workspace.read_outputs("actual"), expected)


def test_append_continues_after_consumed_steps(workspace):
    for options in [{}, {}, {"AppendAfterSteps": 3}]:
        workspace.run_exchange("append", "data.bp", 2, steps=2, **options)
        read_stream(workspace)
        wait_until_retired(workspace)
    assert list_steps(workspace, "actual") == [0, 1, 2, 3, 3, 4]


def test_write_replaces_the_steps_of_an_earlier_job(workspace):
    workspace.run_exchange("write", "data.bp", 2, seed=1, steps=5)
    read_stream(workspace, "earlier")
    workspace.run_exchange("write", "data.bp", 3, seed=2, steps=2)
    expected = read_through_bp5(workspace, ("write", 3, {"seed": 2, "steps": 2}))
    assert_same_lines(read_stream(workspace), expected)
    wait_until_retired(workspace)

    # The consumed stream is no empty result for the next job's reader.
    late_reader = workspace.start_exchange("read", "data.bp", 1, output="none", OpenTimeoutSecs=0)
    assert "no writer has opened it within OpenTimeoutSecs" in late_reader.wait_for_failure()
    reader = workspace.start_exchange(
        "read", "data.bp", READER_COUNT, output="next", OpenTimeoutSecs=300
    )
    workspace.run_exchange("write", "data.bp", 3, seed=2, steps=2)
    reader.wait_for_success()
    assert_same_lines(workspace.read_outputs("next"), expected)


def test_writer_and_reader_resume_after_exits_without_close(workspace):
    workspace.run_exchange("write", "data.bp", WRITER_COUNT, abort_step=3)
    workspace.run_exchange("read", "data.bp", READER_COUNT, output="actual", abort_step=1)
    reader = workspace.start_exchange("read", "data.bp", READER_COUNT, output="actual")
    workspace.run_exchange("append", "data.bp", WRITER_COUNT, steps=2)
    reader.wait_for_success()
    expected = read_through_bp5(workspace, ("write", WRITER_COUNT, {"steps": 5}))
    assert_same_lines(workspace.read_outputs("actual"), expected)


def test_running_reader_receives_replaced_steps_again(workspace):
    workspace.run_exchange("write", "data.bp", 2, abort_step=3)
    reader = workspace.start_exchange("read", "data.bp", READER_COUNT, output="actual")
    wait_until_retired(workspace)
    workspace.run_exchange("append", "data.bp", 3, steps=3, AppendAfterSteps=1)
    reader.wait_for_success()
    assert list_steps(workspace, "actual") == [0, 1, 2, 1, 2, 3]


def test_stream_without_steps_ends(workspace):
    workspace.run_exchange("write", "data.bp", 2, steps=0)
    workspace.run_exchange("read", "data.bp", READER_COUNT, output="actual")
    assert list_steps(workspace, "actual") == []


def test_replaced_writer_is_fenced(workspace):
    old_writer = workspace.start_exchange("write", "data.bp", 1, pause_step=2, pause_file="pause")
    workspace.wait_for_pause(old_writer, "pause", 1)
    workspace.run_exchange("append", "data.bp", 2, seed=2, steps=3, AppendAfterSteps=0)
    workspace.end_pause("pause")
    assert 'rostrum: "data.bp"' in old_writer.wait_for_failure()
    expected = read_through_bp5(workspace, ("write", 2, {"seed": 2, "steps": 3}))
    assert_same_lines(read_stream(workspace), expected)


def test_each_reader_group_receives_every_step(workspace):
    workspace.run_exchange("write", "data.bp", 2, ReaderGroups="plot, statistics")
    unlisted_reader = workspace.start_exchange("read", "data.bp", 2, output="none")
    assert "ReaderGroups does not list" in unlisted_reader.wait_for_failure()
    first_output = read_stream(workspace, "first", ReaderGroup="plot")
    assert_same_lines(read_stream(workspace, "second", ReaderGroup="statistics"), first_output)
    assert list_steps(workspace, "second") == [0, 1, 2, 3]
    wait_until_retired(workspace)


def test_second_reader_of_a_group_ends_the_first(workspace):
    workspace.run_exchange("write", "data.bp", 1)
    first, second = ({"output": name, "pause_file": f"{name}-pause"} for name in ["old", "new"])
    old_reader = workspace.start_exchange("read", "data.bp", 1, pause_step=1, **first)
    workspace.wait_for_pause(old_reader, "old-pause", 1)
    new_reader = workspace.start_exchange("read", "data.bp", 1, pause_step=1, **second)
    workspace.wait_for_pause(new_reader, "new-pause", 1)
    workspace.end_pause("old-pause")
    assert "the same ReaderGroup" in old_reader.wait_for_failure()
    workspace.end_pause("new-pause")
    new_reader.wait_for_success()
    assert list_steps(workspace, "new") == [1, 2, 3]


def test_deleted_stream_is_no_end_of_stream(workspace):
    workspace.run_exchange("write", "data.bp", 1, abort_step=1)
    reader = workspace.start_exchange("read", "data.bp", 1, output="actual")
    wait_until_retired(workspace)
    workspace.cluster.connect().delete_stream(workspace.get_stream("data.bp"))
    assert 'rostrum: "data.bp"' in reader.wait_for_failure()


@pytest.mark.parametrize("victim", ["writer's node", "reader's node"])
def test_node_dies_mid_run(fault_workspace, victim):
    workspace = fault_workspace
    writer = workspace.start_exchange(
        "write", "data.bp", WRITER_COUNT, steps=6, Node="n0", pause_step=3, pause_file="writer"
    )
    workspace.wait_for_pause(writer, "writer", WRITER_COUNT)
    reader = workspace.start_exchange(
        "read",
        "data.bp",
        READER_COUNT,
        output="actual",
        Node="n1",
        pause_step=1,
        pause_file="reader",
    )
    workspace.wait_for_pause(reader, "reader", READER_COUNT)
    workspace.cluster.get_node("n0" if victim == "writer's node" else "n1").kill()
    workspace.end_pause("writer")
    workspace.end_pause("reader")
    writer.wait_for_success()
    reader.wait_for_success()
    expected = read_through_bp5(workspace, ("write", WRITER_COUNT, {"steps": 6}))
    assert_same_lines(workspace.read_outputs("actual"), expected)
