"""Runs each node of a Cluster in its own network namespace; see src/launch/shaped_network.h."""

import contextlib
import ctypes
import json
import os
import subprocess
from pathlib import Path

import pytest

from harness import EXECUTABLE, format_options, run_program, spawn_process

_libc = ctypes.CDLL(None, use_errno=True)
_CLONE_NEWNS = 0x20000
_CLONE_NEWNET = 0x40000000


def _set_namespace(file):
    assert _libc.setns(file.fileno(), 0) == 0, os.strerror(ctypes.get_errno())


@contextlib.contextmanager
def _enter_namespace(path):
    with Path("/proc/thread-self/ns/net").open("rb") as original, Path(path).open("rb") as target:
        _set_namespace(target)
        try:
            yield
        finally:
            _set_namespace(original)


@contextlib.contextmanager
def enter_empty_network():
    """Move this thread, and what it starts, to a new network namespace that has no route."""
    with _enter_namespace("/proc/thread-self/ns/net"):
        assert _libc.unshare(_CLONE_NEWNET) == 0, os.strerror(ctypes.get_errno())
        yield


def enter_private_namespaces():
    """Give this thread, and what it starts, its own mounts and a network with only loopback.

    Parallel test processes then cannot take the port of a node that restarts.
    """
    assert _libc.unshare(_CLONE_NEWNS | _CLONE_NEWNET) == 0, os.strerror(ctypes.get_errno())
    run_program("mount", "--make-rprivate", "/")
    run_program("ip", "link", "set", "lo", "up")


class ShapedNetwork:
    """The links of a cluster's nodes. Partitions drop packets silently."""

    def __init__(self, process, hosts, nodes):
        self._process = process
        self._hosts = hosts
        self._nodes = nodes
        for node, host in zip(nodes, hosts, strict=True):
            node.command_prefix = ["nsenter", f"--net={host['namespace']}"]
            node.options["listen"] = host["address"]

    def get_namespace_path(self, node):
        return self._hosts[self._nodes.index(node)]["namespace"]

    def enter_host(self, node):
        """Return a context in which this thread, and what it starts, is on the host of `node`."""
        return _enter_namespace(self.get_namespace_path(node))

    def connect(self, node):
        """Return a client on the Unix socket of `node`. Use enter_host to cover reconnections."""
        with self.enter_host(node):
            return node.connect()

    def isolate_nodes(self, nodes):
        self._apply_request(action="isolate", hosts=nodes)

    def block_traffic(self, sources, destinations):
        self._apply_request(action="block", sources=sources, destinations=destinations)

    def limit_paths(self, *limits):
        """Replace the limits. Each is (sources, destinations, bytes per second), and 0 cuts."""
        self._apply_request(action="limit_paths", limits=limits)

    def heal_partitions(self):
        self._apply_request(action="heal")

    def _apply_request(self, **request):
        print(json.dumps(request, default=self._nodes.index), file=self._process.stdin, flush=True)
        assert self._process.stdout.readline(), self._process.stderr.read()


@contextlib.contextmanager
def open_shaped_network(cluster, link_rate=None):
    """Prepare a cluster that has not started, and move this thread to the network's router."""
    options = format_options(hosts=len(cluster.nodes), link_rate=link_rate)
    pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
    with spawn_process([EXECUTABLE, "shaped-network", *options], text=True, **pipes) as process:
        if not (hosts := process.stdout.readline()):
            error = process.stderr.read()
            assert "create a network namespace" in error, error
            pytest.skip(error)
        with _enter_namespace(f"/proc/{process.pid}/ns/net"):
            yield ShapedNetwork(process, json.loads(hosts), cluster.nodes)
