"""The command line takes arguments and hostfiles as they were typed."""

import pytest

from harness import run_cli


def put_text(cluster, name, *options):
    return cluster.run_cli("put", name, "-", *options, input="text", check=False).returncode


def test_run_passes_arguments_unchanged(shared_cluster, stream):
    arguments = ["[64,64]", "[]", "[0.5]", '[{"T": 1, "p": 2}]', "{}", "", "--", "%%", "--a=[b]"]
    options = [f"--space={shared_cluster.space}", f"--stream={stream}", "--name-count=1"]
    result = run_cli("run", *options, "--", "printf", r"%s\n", *arguments)
    assert result.stdout.splitlines() == arguments


def test_subscribe_takes_a_bracketed_name(shared_cluster):
    shared_cluster.connect().put("[a,b]", b"")
    assert "[a,b]" in shared_cluster.run_cli("subscribe", "[a,b]", "--count=1", timeout=60).stdout


def test_a_padded_sequence_is_decimal(shared_cluster, stream):
    assert put_text(shared_cluster, stream, "--sequence", "9") == 0
    assert put_text(shared_cluster, stream, "--sequence", "010") == 0
    assert put_text(shared_cluster, stream, "--sequence", "10") == 9


@pytest.mark.parametrize("sequence", ["-1", "", "0x10"])
def test_an_invalid_sequence_is_refused(shared_cluster, stream, sequence):
    assert put_text(shared_cluster, stream, "--sequence", sequence) == 2


def test_padded_input_versions_are_decimal(shared_cluster, stream):
    client = shared_cluster.connect()
    for _ in range(11):
        client.put(stream, b"input")
    inputs = ["--input", stream, "010", "--input", stream, "011"]
    assert put_text(shared_cluster, f"{stream}-output", "--recipe=r", *inputs) == 0
    assert list(client.stat(f"{stream}-output").lineage.inputs) == [(stream, 10), (stream, 11)]


@pytest.mark.parametrize("line_ending", ["\n", "\r\n", "\r"])
def test_a_hostfile_is_read_from_a_pipe_with_any_line_ending(line_ending):
    text = line_ending.join(["h1 a  # first rack", "h2 b", "h3 c"])
    result = run_cli("up", "--hostfile=/dev/stdin", "--list-hosts", input=text)
    assert result.stdout.split() == ["h1", "a", "h2", "b", "h3", "c"]
