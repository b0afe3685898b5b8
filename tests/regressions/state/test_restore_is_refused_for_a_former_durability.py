"""A stream that was updated from durability="disk" to "memory" is restored on diskless hosts."""

import pytest

from local_space import open_local_space
from mounts import mount_tmpfs
from virtual_hosts import can_create_hosts

pytestmark = pytest.mark.skipif(not can_create_hosts(), reason="needs root, to mount a tmpfs")


def copy_to_diskless_space(directory, initial_durability, command):
    with open_local_space(directory / "source") as space:
        space.start(node_count=3)
        client = space.connect()
        client.create_stream("model", durability=initial_durability)
        client.put("model/0", b"weights")
        client.update_stream("model", durability="memory")
        space.run("checkpoint", directory / "checkpoint")
        space.run("export", "model", directory / "archive")

    ram_directory = directory / "ram"
    ram_directory.mkdir()
    with mount_tmpfs(ram_directory), open_local_space(directory / "target") as space:
        space.data_directory = ram_directory / "data"
        spill_option = f"--spill-dir={directory / 'spill'}"
        if command == "restore":
            space.start(spill_option, "--restore", directory / "checkpoint", node_count=3)
        else:
            space.start(spill_option, node_count=3)
            space.run("import", directory / "archive")
        assert bytes(space.connect().get("model/0").data) == b"weights"


@pytest.mark.parametrize("command", ["restore", "import"])
def test_stream_that_was_updated_to_memory_is_copied(disk_directory, command):
    copy_to_diskless_space(disk_directory, "disk", command)
