"""A run whose ranks do not match its name_count, and the names of a resume step."""

import pytest

import rostrum
from run_steps import put_step, run_stage


def wait_for_problem(cluster, text):
    cluster.wait_for_status(lambda status: any(text in str(entry) for entry in status["problems"]))


def test_excess_rank_stops_the_run_and_keeps_the_last_whole_step(start_cluster):
    cluster = start_cluster(3)
    client = cluster.connect()
    client.create_stream("field", keep_steps=1)
    run = client.begin_run("field", name_count=3)
    put_step(client, 10, range(4), run=run.id)
    wait_for_problem(cluster, "name_count=3, but at least 4 names")
    with pytest.raises(rostrum.InvalidArgumentError, match="name_count=3, but at least 4 names"):
        put_step(client, 20, range(3), run=run.id)
    run = client.begin_run("field", name_count=4)
    assert (run.step, run.names) == (10, [f"field/{rank}" for rank in range(4)])
    put_step(client, 20, range(4), run=run.id)
    cluster.wait_for_status(lambda status: not status["problems"])


def test_missing_rank_is_a_problem_until_it_puts(start_cluster):
    cluster = start_cluster(3)
    client = cluster.connect()
    run = client.begin_run("field", name_count=4)
    for step in (1, 2):
        put_step(client, step, range(3), run=run.id)
    wait_for_problem(cluster, "name_count=4, but no complete step")
    put_step(client, 1, [3], run=run.id)
    cluster.wait_for_status(lambda status: not status["problems"])


def test_run_lists_the_names_of_its_resume_step_in_natural_order(shared_cluster, stream):
    client = shared_cluster.connect()
    run = client.begin_run(stream, name_count=12)
    assert run.names == []
    put_step(client, 1, range(12), stream, run=run.id)
    put_step(client, 2, range(5), stream, run=run.id)
    run = client.begin_run(stream, name_count=2)
    assert run.names == [f"{stream}/{rank}" for rank in range(12)]
    put_step(client, 2, [7, 30], stream, run=run.id)
    assert client.begin_run(stream, name_count=2).names == [f"{stream}/7", f"{stream}/30"]


def test_automatic_name_count_multiplies_the_hosts(shared_cluster, stream):
    options = [f"--stream={stream}", "--name-count=auto", "--ranks-per-host=6"]
    result = run_stage(shared_cluster, *options, "--", "printenv", "ROSTRUM_NAME_COUNT")
    assert result.stdout == "6\n"
    status = shared_cluster.connect().get_run(stream)
    assert (status.id, status.name_count) == (1, 6)


@pytest.mark.parametrize(
    "options",
    [
        ["--name-count=0"],
        ["--name-count=-1"],
        ["--name-count=4x"],
        ["--name-count=4", "--ranks-per-host=2"],
    ],
)
def test_invalid_name_count_begins_no_run(shared_cluster, stream, options):
    result = run_stage(shared_cluster, f"--stream={stream}", *options, "--", "true", check=False)
    assert result.returncode != 0
    assert "--name-count" in result.stderr
    assert shared_cluster.connect().get_run(stream).id == 0
