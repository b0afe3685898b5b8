"""A node's defaults follow its cgroup, and its core file stays small."""

import re
from pathlib import Path

import pytest

from harness import run_program


def test_default_ram_follows_memory_high(create_cluster):
    """A tmpfs stands in for the cgroup."""
    if run_program("unshare", "--mount", "true", check=False).returncode != 0:
        pytest.skip("needs root, to create a mount namespace")
    script = """mount -t tmpfs none /sys/fs/cgroup
        echo max > /sys/fs/cgroup/memory.max
        echo 200000000 > /sys/fs/cgroup/memory.high
        exec "$@" """
    cluster = create_cluster(3, ram=None)
    for node in cluster.nodes:
        node.command_prefix = ["unshare", "--mount", "sh", "-ec", script, "sh"]
    for node in cluster.start().get_usage()["nodes"]:
        assert node["ram_capacity_bytes"] == pytest.approx(50_000_000, rel=0.05)


def test_core_file_omits_the_arena(start_cluster):
    mappings = Path(f"/proc/{start_cluster(3).nodes[0].pid}/smaps").read_text()
    flags = re.search(r"memfd:rostrum-arena.*?VmFlags:([^\n]*)", mappings, re.DOTALL)[1].split()
    assert "dd" in flags
