"""An unset shell variable makes the command line delete another space, or drop a retention group.

Trigger: a job script with `--space "$TRIAL"` or `--until-consumed "$GROUP"`, and a variable that is
unset or misspelled.

Cause: `ResolveSpacePath` (src/protocol/space_directory.cc) takes an empty path for an omitted one.
The parser of `--until-consumed` (src/cli/stream_commands.cc) omits empty elements. In the form
`--until-consumed=`, CLI11 takes the next option as the value.
"""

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


@pytest.mark.xfail(strict=False)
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


@pytest.mark.xfail(strict=False)
def test_empty_group_does_not_let_unconsumed_versions_retire(shared_cluster, stream):
    check_unconsumed_version_remains(shared_cluster, stream, group="")


@pytest.mark.xfail(strict=False)
def test_empty_group_does_not_take_the_next_option(shared_cluster, stream):
    options = ["--until-consumed=", "--durability=disk"]
    if shared_cluster.run_cli("stream", "create", stream, *options, check=False).returncode != 2:
        assert shared_cluster.connect().get_stream(stream).durability == "disk"
