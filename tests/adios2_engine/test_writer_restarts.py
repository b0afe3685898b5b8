"""A writer's Open numbers its steps rightly, and retires no unread step unless it is told to."""

import contextlib
import json
import random

import pytest
from installations import Workspace
from snippets import READER, WRITER

from versions import list_voters

pytestmark = pytest.mark.environments("2.12-openmpi")


def list_live_steps(workspace, rank=0):
    name = f"{workspace.get_stream('field.bp')}/{rank}"
    return [info.step for info in workspace.cluster.connect().list_versions(name)]


def test_append_keeps_the_unread_versions_of_partly_consumed_steps(workspace):
    options = {"rank_count": 2, "mode": "Append", "closes": False, "ReaderGroups": "analysis"}
    workspace.run_python(WRITER, values=[0, 1, 2, 3, 4], **options)
    client, stream = workspace.cluster.connect(), workspace.get_stream("field.bp")
    with client.subscribe(f"{stream}/0", group="analysis") as subscription:
        for _ in range(5):
            subscription.poll(30).ack()
    workspace.cluster.wait_until(lambda: list_live_steps(workspace) == [])

    workspace.run_python(WRITER, values=[5], **options)
    values = [client.get(f"{stream}/1", step=step).data["T"].item() for step in range(6)]
    assert values == list(range(100, 106))


@pytest.mark.parametrize("parameters", [{}, {"AppendAfterSteps": 5}], ids=["all", "five"])
def test_append_continues_after_steps_that_were_consumed_out_of_order(workspace, parameters):
    options = {"mode": "Append", "closes": False, "ReaderGroups": "analysis"}
    workspace.run_python(WRITER, values=[0, 1, 2, 3, 4], **options)
    stream = workspace.get_stream("field.bp")
    with (
        workspace.cluster.connect().subscribe_steps(stream, group="analysis") as slow_member,
        workspace.cluster.connect().subscribe_steps(stream, group="analysis") as fast_member,
    ):
        fast_member.poll(30).ack()
        assert slow_member.poll(30).step == 1
        for _ in range(3):
            fast_member.poll(30).ack()
        workspace.cluster.wait_until(lambda: list_live_steps(workspace) == [1])

        workspace.run_python(WRITER, values=[5, 6], **options, **parameters)
        steps = [fast_member.poll(30), fast_member.poll(30)]
        assert [(step.step, step.read("T").item()) for step in steps] == [(5, 5), (6, 6)]


def test_append_removes_a_group_only_once_that_has_read_all_steps(workspace):
    workspace.run_python(WRITER, values=[0, 1], ReaderGroups="analysis,archive")
    workspace.run_python(READER, ReaderGroup="analysis")
    options = {"mode": "Append", "values": [2], "ReaderGroups": "analysis"}
    error = workspace.start_python(WRITER, **options).wait_for_failure()
    assert "--remove-group archive --force" in error
    assert workspace.run_python(READER, ReaderGroup="archive") == [[0, 0], [1, 1]]

    workspace.run_python(WRITER, **options)
    assert workspace.run_python(READER, ReaderGroup="analysis") == [[2, 2]]
    workspace.cluster.wait_until(lambda: list_live_steps(workspace) == [])


@pytest.mark.parametrize("is_closed", [False, True])
def test_refused_write_keeps_the_steps_of_a_stream_without_a_run(workspace, is_closed):
    client, stream = workspace.cluster.connect(), workspace.get_stream("field.bp")
    client.create_stream(stream, until_consumed=["analysis"])
    for step, name_count in enumerate([2, 2, 1, 1]):
        for rank in range(name_count):
            client.put(f"{stream}/{rank}", b"block", step=step)
    if is_closed:
        client.close_stream(stream)
    writer = workspace.start_python(WRITER, rank_count=2, values=[0], OpenTimeoutSecs=1)
    assert "has not read all steps" in writer.wait_for_failure()
    assert list_live_steps(workspace) == [0, 1, 2, 3]


def test_append_keeps_the_hold_of_a_recovery(workspace):
    workspace.run_python(WRITER, values=[0], ReaderGroups="adios2")
    client, stream = workspace.cluster.connect(), workspace.get_stream("field.bp")
    client.update_stream(stream, add_groups=["recovery-hold"])
    workspace.run_python(WRITER, values=[1], mode="Append", ReaderGroups="adios2")
    assert workspace.run_python(READER) == [[0, 0], [1, 1]]
    assert list_live_steps(workspace) == [0, 1]


def test_write_fails_on_unread_steps_and_leaves_their_writer_running(workspace):
    writer = workspace.start_python(WRITER, values=[0, 1, 2, 3], pause_value=2)
    workspace.wait_for_file(writer, "paused")
    second_writer = workspace.start_python(WRITER, rank_count=2, values=[9], OpenTimeoutSecs=0.2)
    stream = workspace.get_stream("field.bp")
    assert f"`rostrum stream delete {stream}`" in second_writer.wait_for_failure()
    workspace.create_file("resume")
    writer.wait_for_success()
    assert workspace.run_python(READER) == [[step, step] for step in range(4)]


def test_write_waits_for_the_readers_but_not_for_an_incomplete_step(workspace):
    workspace.run_python(WRITER, rank_count=2, values=[0, 1], closes=False)
    client, stream = workspace.cluster.connect(), workspace.get_stream("field.bp")
    client.put(f"{stream}/0", b"incomplete", step=2, run=client.get_run(stream).id)
    writer = workspace.start_python('Path("opening").touch()' + WRITER, values=[7])
    workspace.wait_for_file(writer, "opening")
    with client.subscribe_steps(stream, group="adios2") as steps:
        for number in range(2):
            step = steps.poll(30)
            assert step.read("T").tolist() == [number, 100 + number]
            step.ack()
    writer.wait_for_success()
    assert workspace.run_python(READER) == [[0, 7]]


def test_reader_of_a_closed_stream_continues_with_the_waiting_writer(workspace):
    workspace.run_python(WRITER, values=[0, 1])
    client, stream = workspace.cluster.connect(), workspace.get_stream("field.bp")
    workspace.start_python(WRITER, values=[9], OpenTimeoutSecs=0).wait_for_failure()
    assert client.get_stream(stream).closed
    writer = workspace.start_python(WRITER, values=[7])
    workspace.cluster.wait_until(lambda: not client.get_stream(stream).closed)
    assert workspace.run_python(READER) == [[0, 0], [1, 1], [0, 7]]
    writer.wait_for_success()


@pytest.mark.parametrize(("append_after_steps", "first_step"), [(-1, 3), (-2, 2)])
def test_append_follows_the_last_step_that_is_not_rolled_back(
    workspace, append_after_steps, first_step
):
    workspace.run_python(WRITER, values=[0, 1, 2, 3, 4, 5])
    for step in [2, 4]:
        workspace.cluster.connect().retire_after_step(workspace.get_stream("field.bp") + "/*", step)
    options = {"mode": "Append", "AppendAfterSteps": append_after_steps}
    workspace.run_python(WRITER, values=[first_step], **options)
    assert workspace.run_python(READER) == [[step, step] for step in range(first_step + 1)]


def test_append_keeps_a_step_that_has_completed_since_a_rollback(workspace):
    writer = workspace.start_python(WRITER, values=[0, 1, 2, 3], pause_value=3, closes=False)
    workspace.wait_for_file(writer, "paused")
    workspace.cluster.connect().retire_after_step(workspace.get_stream("field.bp") + "/*", 0)
    workspace.create_file("resume")
    writer.wait_for_success()
    workspace.run_python(WRITER, values=[4], mode="Append")
    assert workspace.run_python(READER) == [[0, 0], [3, 3], [4, 4]]


def test_write_ignores_the_version_numbers_that_a_recovery_has_skipped(
    installation, start_cluster, disk_directory
):
    cluster = start_cluster(8, shards=1, failure_timeout="2s", ram="32MB")
    with contextlib.closing(Workspace(installation, cluster, disk_directory)) as workspace:
        workspace.run_python(WRITER, values=[0, 1])
        workspace.run_python(READER)
        controller, shard = list_voters(cluster.get_status())
        for name in sorted(shard, key=lambda name: name in controller)[: len(shard) // 2 + 1]:
            cluster.get_node(name).kill()
        cluster.wait_until(
            lambda: "--accept-loss" in cluster.run_cli("recover", check=False).stderr
        )
        cluster.run_cli("recover", "--accept-loss")
        workspace.run_python(WRITER, mode="Append", values=[2])
        assert workspace.run_python(READER)[-1] == [2, 2]
        assert list_live_steps(workspace) == []
        workspace.run_python(WRITER, values=[7], OpenTimeoutSecs=0)


def test_writer_is_fenced_before_its_steps_are_discarded(workspace):
    writer = workspace.start_python(WRITER, values=[0, 1, 2, 3], pause_value=2)
    workspace.wait_for_file(writer, "paused")
    second_writer = workspace.start_python(WRITER, values=[9], mode="Append", AppendAfterSteps=0)
    client, stream = workspace.cluster.connect(), workspace.get_stream("field.bp")
    while client.get_run(stream).rollback_count == 0:
        assert second_writer.is_running() or client.get_run(stream).rollback_count > 0
    second_writer.kill()
    workspace.create_file("resume")
    assert 'rostrum: "field.bp"' in writer.wait_for_failure()


def test_close_of_an_earlier_writer_does_not_close_the_new_run(workspace):
    # The two ranks are independent writers. The communicator only aligns their calls.
    source = """
    for index in range(40):
        if rank == 0:
            engine = io.open(f"field{index}.bp", Mode.Write, MPI.COMM_SELF)
            write_step(engine, 0)
        communicator.barrier()
        if rank == 0:
            time.sleep(index * 0.0002)
            try:
                engine.close()
            except RuntimeError as error:
                assert "another writer has opened the stream" in str(error)
        else:
            engine = io.open(f"field{index}.bp", Mode.Append, MPI.COMM_SELF)
        communicator.barrier()
        if rank == 1:
            write_step(engine, 1)
            engine.close()
    """
    workspace.run_python(source, rank_count=2)


@pytest.mark.parametrize("seed", [1, 2])
def test_random_restarts_conserve_unread_steps(workspace, seed):
    """Compares the stream with a model, in which only AppendAfterSteps discards an unread step."""
    source = """
    def read_command():
        wait_for_file("command")
        command = json.loads(Path("command").read_text())
        Path("command").unlink()
        return command

    for index, (mode, parameters, values) in enumerate(iter(read_command, None)):
        io = adios.declare_io(f"writer{index}")
        io.set_engine("rostrum")
        io.set_parameters(parameters | {"OpenTimeoutSecs": "0"})
        try:
            with io.open("field.bp", getattr(Mode, mode)) as engine:
                for value in values:
                    write_step(engine, value)
            print_record(True)
        except RuntimeError as error:
            assert "has not read all steps" in str(error)
            print_record(False)
    """
    writer = workspace.start_python(source)
    client, stream = workspace.cluster.connect(), workspace.get_stream("field.bp")

    def run_writer(*command):
        count = len(writer.read_records())
        (workspace.directory / "next").write_text(json.dumps(command))
        (workspace.directory / "next").rename(workspace.directory / "command")
        workspace.cluster.wait_until(
            lambda: len(writer.read_records()) > count or not writer.is_running()
        )
        return writer.read_records()[count]

    generator = random.Random(seed)
    step_count, unread_values = 0, {}  # By group, and then by step.
    for index in range(60):
        mode = generator.choice(["Write", "Append", "Append", "Append"])
        groups = generator.choice([["a"], ["b"], ["a", "b"], ["a", "b"]])
        kept_count = generator.choice([-1, -1, -1, -2, 0, 3]) if mode == "Append" else -1
        values = [10 * index + offset for offset in range(generator.randrange(4))]
        parameters = {"ReaderGroups": ",".join(groups), "AppendAfterSteps": str(kept_count)}
        is_refused = any(
            steps and (mode == "Write" or (group not in groups and kept_count != 0))
            for group, steps in unread_values.items()
        )
        assert run_writer(mode, parameters, values) != is_refused, index
        if not is_refused:
            kept_count = kept_count if kept_count >= 0 else max(step_count + kept_count + 1, 0)
            first_step = min(kept_count, step_count) if mode == "Append" else 0
            step_count = first_step + len(values)
            # A new group also receives the steps that are retained for the others.
            retained = {
                step: value for steps in unread_values.values() for step, value in steps.items()
            }
            unread_values = {
                group: {
                    step: value
                    for step, value in unread_values.get(group, retained).items()
                    if step < first_step
                }
                | dict(enumerate(values, first_step))
                for group in groups
            }
        for group, expected in unread_values.items():
            actual = {}
            with client.subscribe_steps(stream, group=group, reader=(0, 1)) as steps:
                for step in steps:
                    actual[step.step] = step.read("T").item()
                    assert actual[step.step] == expected.get(step.step), (index, group)
                    if generator.random() < 0.7:
                        step.ack()
                        del actual[step.step], expected[step.step]
            assert actual == expected, (index, group)
