"""Fixtures that run real node processes. docs/development.md shows their use."""

import contextlib
import os
import re
import tempfile
from pathlib import Path

import pytest

from disk_faults import build_library
from failure_logs import collect_logs
from harness import PRESET, SOURCE_DIRECTORY, TEST_DIRECTORY, Cluster, remove_directory, run_program
from mounts import mount_tmpfs
from shaped_network import enter_empty_network, enter_private_namespaces, open_shaped_network
from virtual_hosts import VirtualSite, can_create_hosts

_open_directories = []


def pytest_configure():
    # Importing NumPy would otherwise start a thread on every core, which spins for 0.1 s.
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    if can_create_hosts():
        enter_private_namespaces()


@contextlib.contextmanager
def create_test_directory(on_tmpfs=False):
    """Yield a directory for nodes. Without the right to mount, `on_tmpfs` has no effect."""
    with contextlib.ExitStack() as cleanup:
        directory = Path(tempfile.mkdtemp(prefix="rostrum-test-", dir=TEST_DIRECTORY))
        cleanup.callback(remove_directory, directory)
        if on_tmpfs and can_create_hosts():
            cleanup.enter_context(mount_tmpfs(directory))
        _open_directories.append(directory)
        cleanup.callback(_open_directories.remove, directory)
        yield directory


@contextlib.contextmanager
def open_cluster_factory(on_tmpfs):
    with contextlib.ExitStack() as cleanup:

        def create_cluster(*arguments, **options):
            directory = cleanup.enter_context(create_test_directory(on_tmpfs))
            options.setdefault("allow_any_filesystem", on_tmpfs)
            cluster = Cluster(directory, *arguments, **options)
            cleanup.callback(cluster.close)
            return cluster

        yield create_cluster


@pytest.fixture
def disk_directory():
    """Like tmp_path, but never on tmpfs, and deleted after the test."""
    with create_test_directory() as directory:
        yield directory


@pytest.fixture
def create_cluster(request):
    """A function with the arguments of Cluster. The test adjusts the nodes, then calls start()."""
    with open_cluster_factory(request.node.get_closest_marker("tmpfs") is not None) as factory:
        yield factory


@pytest.fixture
def start_cluster(create_cluster):
    """A function with the arguments of Cluster that returns a ready cluster."""
    return lambda *arguments, **options: create_cluster(*arguments, **options).start()


@pytest.fixture
def shape_network():
    """A function with the arguments of open_shaped_network. It skips the test without root."""
    with contextlib.ExitStack() as cleanup:
        yield lambda cluster, **options: cleanup.enter_context(
            open_shaped_network(cluster, **options)
        )


@pytest.fixture
def site(request, disk_directory):
    """A VirtualSite with four compute hosts, or the parameter's count. It needs root, or skips."""
    if not can_create_hosts():
        pytest.skip("needs root, to create namespaces")
    host_count = getattr(request, "param", 4)
    with enter_empty_network(), contextlib.closing(VirtualSite(disk_directory, host_count)) as site:
        yield site
        for path in disk_directory.glob("*.out"):
            print(f"== {path}\n{path.read_text()[-2000:]}")  # pytest shows this after a failure.


@pytest.fixture
def make_tmpfs_prefix():
    """A function that returns a command prefix, which mounts a private tmpfs on a directory."""
    if os.getuid() != 0 or run_program("unshare", "--mount", "true", check=False).returncode != 0:
        pytest.skip("needs a mount namespace")

    def make_prefix(directory, size):
        script = f'mount -t tmpfs -o size={size} none "$0" && exec "$@"'
        return ["unshare", "--mount", "sh", "-c", script, directory]

    return make_prefix


def build_preload_library(name, tmp_path_factory):
    if PRESET != "release":
        pytest.skip("a sanitizer's runtime must be the first library of a process")
    return build_library(tmp_path_factory.mktemp("library"), name)


@pytest.fixture(scope="session")
def fault_library(tmp_path_factory):
    """The path of an LD_PRELOAD library that injects disk faults."""
    return build_preload_library("spill_fault_library", tmp_path_factory)


@pytest.fixture(scope="session")
def quota_library(tmp_path_factory):
    return build_preload_library("quota_library", tmp_path_factory)


@pytest.fixture(scope="session")
def prefix(tmp_path_factory):
    """The directory of an installation of the release build."""
    directory = tmp_path_factory.mktemp("prefix")
    run_program("cmake", "--install", SOURCE_DIRECTORY / "build/release", "--prefix", directory)
    return directory


@pytest.fixture(scope="module")
def shared_cluster():
    """Three nodes for the tests of one module that inject no fault and use distinct streams."""
    with open_cluster_factory(on_tmpfs=True) as factory:
        yield factory(3, rack_count=3, ram="128MB", disk="1GB").start()


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(item):
    report = yield
    if report.failed:
        report.sections += collect_logs(_open_directories, item.nodeid)
    return report


@pytest.fixture
def stream(request):
    """A stream name that no other test of the module uses."""
    return re.sub(r"\W", "_", request.node.name)
