"""`up --hostfile` ignores the slot counts that Open MPI accepts."""

import pytest

from harness import run_cli


def check_hosts_are_listed(path, slot_count):
    path.write_text("".join(f"cn0{index} {slot_count}\n" for index in range(3)))
    result = run_cli("up", "--list-hosts", "--hostfile", path, check=False)
    assert result.stdout.split() == ["cn00", "cn01", "cn02"], result.stderr


@pytest.mark.parametrize("slot_count", ["slots = 4", "cpu=4", "count=4"])
def test_slot_count_is_ignored(tmp_path, slot_count):
    check_hosts_are_listed(tmp_path / "hosts", slot_count)
