"""A node name that is not UTF-8 is refused, and ends no node."""

import os

import pytest

from payloads import MIB, check_payload, put_payload

pytestmark = pytest.mark.tmpfs

COMMANDS = ["drain", "node-remove"]


def check_unknown_name_is_harmless(cluster, command, name):
    with cluster.connect("n0") as client:
        info = put_payload(client, "data/0", 1, MIB)
    result = cluster.run_cli(command, os.fsdecode(name), "--timeout=10", check=False)
    exit_codes = {
        node.name: node.wait_for_exit() for node in cluster.nodes if not node.is_running()
    }
    assert exit_codes == {}
    assert result.returncode in (2, 3)
    check_payload(cluster.connect("n1"), info)


@pytest.mark.parametrize("command", COMMANDS)
def test_a_name_with_an_incomplete_character_is_refused(start_cluster, command):
    check_unknown_name_is_harmless(start_cluster(5), command, b"n3\xc3")
