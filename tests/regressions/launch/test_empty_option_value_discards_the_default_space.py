"""The command line refuses what an unset shell variable leaves of an option's value."""

import pytest

import rostrum
from harness import make_environment, run_cli

pytestmark = pytest.mark.tmpfs


def check_default_space_remains(cluster, trial_space):
    cluster.connect().put("state/0", b"acknowledged")
    environment = make_environment(cluster.space)
    run_cli("down", "--discard", "--space", trial_space, env=environment, check=False)
    result = cluster.run_cli("get", "state/0", "-o-", "--timeout=5", check=False)
    assert result.stdout == "acknowledged", result.stderr


def test_discard_with_an_empty_space_keeps_the_default_space(start_cluster):
    check_default_space_remains(start_cluster(3), trial_space="")


def check_unconsumed_version_remains(cluster, stream, group):
    options = ["--until-consumed", group, "--keep-last", "1"]
    if cluster.run_cli("stream", "create", stream, *options, check=False).returncode == 2:
        return  # A refusal is correct.
    client = cluster.connect()
    for data in (b"first", b"second"):
        client.put(f"{stream}/0", data)
    (result,) = client.get_many([(f"{stream}/0", 1)], return_errors=True)
    assert not isinstance(result, rostrum.RetiredError)


def test_empty_group_does_not_let_unconsumed_versions_retire(shared_cluster, stream):
    check_unconsumed_version_remains(shared_cluster, stream, group="")


def test_empty_group_does_not_take_the_next_option(shared_cluster, stream):
    options = ["--until-consumed=", "--durability=disk"]
    if shared_cluster.run_cli("stream", "create", stream, *options, check=False).returncode != 2:
        assert shared_cluster.connect().get_stream(stream).durability == "disk"


@pytest.mark.parametrize(
    "options",
    [
        ["--until-consumed", "analysis,"],
        ["--until-consumed", "--durability=disk"],
        ["--until-consumed", "--durability", "disk"],
        ["--node", ""],
        ["--space="],
    ],
)
def test_missing_value_is_refused(shared_cluster, stream, options):
    result = shared_cluster.run_cli("stream", "create", stream, *options, check=False)
    assert result.returncode == 2
    assert options[0].rstrip("=") in result.stderr


def test_value_after_an_equals_sign_may_resemble_an_option(shared_cluster, stream):
    shared_cluster.run_cli("stream", "create", stream, "--until-consumed=--durability")
    assert list(shared_cluster.connect().get_stream(stream).until_consumed) == ["--durability"]


def test_arguments_of_a_command_are_unchanged(shared_cluster, stream):
    options = [f"--space={shared_cluster.space}", f"--stream={stream}", "--name-count=1"]
    result = run_cli("run", *options, "--", "printf", "(%s)", "--name=", "", "--name=--stream")
    assert result.stdout == "(--name=)()(--name=--stream)"
