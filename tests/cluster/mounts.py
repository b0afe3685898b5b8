"""Small filesystems and cgroups, for tests that exhaust a resource. They need root."""

import contextlib
import os
import shutil
import uuid
from pathlib import Path

import pytest

from harness import run_program, wait_until


@contextlib.contextmanager
def mount_ext4(directory, size, *mkfs_options):
    """Mount a new ext4 filesystem of `size`, such as "64M", on the new `directory`."""
    if os.getuid() != 0:
        pytest.skip("needs root for a loop mount")
    directory.mkdir(parents=True)
    image = directory.with_suffix(".image")
    run_program("mkfs.ext4", "-q", "-b", "4096", "-m", "0", *mkfs_options, image, size)
    result = run_program("mount", "-o", "loop", image, directory, check=False)
    if result.returncode != 0:
        pytest.skip(f"needs a loop mount: {result.stderr}")
    try:
        yield directory
    finally:
        run_program("umount", "--lazy", directory)


@contextlib.contextmanager
def mount_tmpfs(directory):
    run_program("mount", "-t", "tmpfs", "-o", "mode=700", "none", directory)
    try:
        yield directory
    finally:
        run_program("umount", "--lazy", directory)


@contextlib.contextmanager
def freeze_filesystem(mount_point):
    assert mount_point.is_mount() and mount_point.with_suffix(".image").exists()
    run_program("fsfreeze", "--freeze", mount_point)
    try:
        yield
    finally:
        run_program("fsfreeze", "--unfreeze", mount_point)


def shrink_filesystems(cluster, byte_count):
    """Let another program take `byte_count` bytes of each node's filesystem, or nearly all."""
    for node in cluster.nodes:
        with (node.data_directory / "other").open("wb") as file:
            free_bytes = shutil.disk_usage(file.name).free
            os.posix_fallocate(file.fileno(), 0, min(byte_count, free_bytes - 2**21))


def exhaust_inodes(directory):
    with pytest.raises(OSError, match="No space left"):
        while True:
            (directory / uuid.uuid4().hex).touch()


@contextlib.contextmanager
def create_cgroup(controller, file_name, value):
    """Yield a child of this process's cgroup v1, with `value` in `file_name`."""
    lines = Path("/proc/self/cgroup").read_text().splitlines()
    parents = dict(line.split(":", 2)[1:] for line in lines)
    parent = Path(f"/sys/fs/cgroup/{controller}{parents.get(controller, '')}")
    if controller not in parents or not os.access(parent, os.W_OK):
        pytest.skip(f"needs a writable cgroup v1 {controller} controller")
    cgroup = parent / f"rostrum-test-{uuid.uuid4().hex}"
    cgroup.mkdir()
    try:
        (cgroup / file_name).write_text(str(value))
        yield cgroup
    finally:
        wait_until(lambda: not (cgroup / "tasks").read_text())
        cgroup.rmdir()


def make_cgroup_prefix(cgroup):
    return ["sh", "-c", 'echo $$ > "$0" && exec "$@"', cgroup / "cgroup.procs"]


@contextlib.contextmanager
def start_in_cgroups(cluster, controller, file_name, value):
    """Start `cluster` with each node in its own cgroup, and yield the cgroups."""
    with contextlib.ExitStack() as cleanup:
        cgroups = []
        for node in cluster.nodes:
            cgroups.append(cleanup.enter_context(create_cgroup(controller, file_name, value)))
            cleanup.callback(node.kill)
            node.command_prefix = make_cgroup_prefix(cgroups[-1])
        cluster.start()
        yield cgroups


@contextlib.contextmanager
def start_on_ext4(cluster, size, *mkfs_options):
    """Start `cluster` with each data directory on its own filesystem."""
    with contextlib.ExitStack() as cleanup:
        for node in cluster.nodes:
            cleanup.enter_context(mount_ext4(node.data_directory, size, *mkfs_options))
        yield cluster.start()
