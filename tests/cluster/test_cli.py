"""The subcommands that use a running space."""

import json
import os

import numpy as np
import pytest

import rostrum
from harness import run_cli


def test_versions_agree():
    assert run_cli("--version").stdout == f"rostrum {rostrum.__version__}\n"


@pytest.mark.parametrize("size", [0, 1, 5_000_001])
def test_file_round_trip(shared_cluster, stream, tmp_path, size):
    expected = os.urandom(size)
    (tmp_path / "input").write_bytes(expected)
    shared_cluster.run_cli("put", stream, tmp_path / "input", "--step=-4", '--attrs={"a": 1}')
    shared_cluster.run_cli("put", stream, "-", input=expected[::-1], text=False)
    shared_cluster.run_cli("get", stream, "--version", 1, "-o", tmp_path / "output")
    assert (tmp_path / "output").read_bytes() == expected
    assert shared_cluster.run_cli("get", stream, "-o", "-", text=False).stdout == expected[::-1]
    info = json.loads(shared_cluster.run_cli("stat", stream, "--step=-4", "--json").stdout)
    assert (info["version"], info["size"], info["attrs"], len(info["replicas"])) == (
        1,
        size,
        {"a": 1},
        2,
    )


def test_step_with_leading_zeros_is_decimal(shared_cluster, stream):
    shared_cluster.run_cli("put", stream, "/dev/null", "--step", "000100")
    assert shared_cluster.connect().stat(stream).step == 100


def test_array_is_written_as_npy(shared_cluster, stream, tmp_path):
    arrays = {"scalar": np.array(1.5), "vector": np.arange(3), "matrix": np.eye(2, 3, dtype=">f4")}
    shared_cluster.connect().put(stream, arrays)
    for name, expected in arrays.items():
        shared_cluster.run_cli("get", stream, "--array", name, "-o", tmp_path / "a.npy")
        np.testing.assert_array_equal(np.load(tmp_path / "a.npy"), expected, strict=True)
    assert '"vector"' in shared_cluster.run_cli("get", stream, "-o", "-", check=False).stderr


def test_errors_have_distinct_exit_codes_and_keep_the_output_file(shared_cluster, stream, tmp_path):
    output = tmp_path / "output"
    output.write_text("previous")
    shared_cluster.run_cli("put", stream, output, "--sequence", 5)
    shared_cluster.run_cli("retire", stream, 1)
    for exit_code, message, arguments in [
        (2, "--unknown", ["ls", "--unknown"]),
        (2, '"soon"', ["ls", "--timeout", "soon"]),
        (2, "-1", ["stat", stream, "--version=-1"]),
        (2, '"a*b"', ["put", "a*b", output]),
        (3, "not_found", ["get", "missing", "-o", output]),
        (4, "retired", ["get", stream, "-o", output]),
        (9, "already_exists", ["put", stream, output, "--sequence", 5]),
        (10, "stale_sequence", ["put", stream, output, "--sequence", 4]),
        (12, "No such file", ["put", stream, tmp_path / "missing"]),
        (12, "Is a directory", ["put", stream, tmp_path]),
    ]:
        result = shared_cluster.run_cli(*arguments, check=False)
        assert result.returncode == exit_code, result
        assert message in result.stderr
    assert output.read_text() == "previous"


def test_names_stay_text(shared_cluster):
    name = 'a\x1b[2J\n"\x9b/größe'
    shared_cluster.run_cli("put", name, "/dev/null")
    for arguments in (
        ["ls"],
        ["stat", name],
        ["subscribe", name, "--count=1"],
        ["status", "--all"],
    ):
        for output_format in ([], ["--json"]):
            output = shared_cluster.run_cli(*arguments, *output_format).stdout
            assert "[2J\\n" in output
            assert output.replace("\n", "").isprintable()
    assert json.loads(shared_cluster.run_cli("ls", name, "--json").stdout)["name"] == name


def test_stream_policy_and_subscription(shared_cluster, stream):
    run = shared_cluster.run_cli
    run("stream", "create", "--until-consumed", "a,b", stream, "--min-age", "1h")
    for step in (10, 20, 30):
        run("put", f"{stream}/0", "/dev/null", "--step", step)
    run("retire", f"{stream}/*", "--after-step", 20)
    assert run("find-complete-step", f"{stream}/*", "--name-count", 1).stdout == "20\n"
    run("stream", "update", stream, "--min-age", "none", "--force")
    run("stream", "close", stream)
    output = run("subscribe", f"{stream}/*", "--group", "a", "--ack", "--json").stdout
    assert [json.loads(line)["kind"] for line in output.splitlines()] == ["data", "data", "retired"]
    run("ack", f"{stream}/0", 1, "--group", "b")
    status = shared_cluster.get_status()["streams"][stream]
    assert (status["live"], status["groups"]["b"]["unacknowledged"]) == (1, 1)
    run("stream", "delete", stream)
    assert run("ls", f"{stream}/*").stdout == ""
