"""A Cluster whose nodes `rostrum up --hostfile` starts, with the default settings of a space."""

import ctypes
import json
import os
import signal
from pathlib import Path

from harness import Cluster, Node, format_options, wait_until

_PR_SET_CHILD_SUBREAPER = 36


class AdoptedProcess:
    """The part of subprocess.Popen that Node uses, for a daemon that this process has adopted."""

    def __init__(self, pid):
        self.pid = pid
        self.returncode = None

    def poll(self):
        if self.returncode is None and (result := os.waitpid(self.pid, os.WNOHANG))[0]:
            self.returncode = os.waitstatus_to_exitcode(result[1])
        return self.returncode

    def wait(self, timeout=60):
        wait_until(lambda: self.poll() is not None, timeout, f"process {self.pid} to exit")
        return self.returncode

    def send_signal(self, number):
        if self.poll() is None:
            os.kill(self.pid, number)

    def kill(self):
        self.send_signal(signal.SIGKILL)

    def terminate(self):
        self.send_signal(signal.SIGTERM)


class LaunchedNode(Node):
    def start(self, wait=True):
        """Without `wait`, the node starts in the next `start_stopped_nodes`."""
        self.check_exit_code()
        self.process, self._was_killed = None, False
        # `up` would omit a drained node.
        (self.cluster.space / "removed-nodes" / self.name).unlink(missing_ok=True)
        if wait:
            self.cluster.start_stopped_nodes()

    def adopt_process(self):
        record = json.loads((self.cluster.space / "processes" / self.name).read_text())
        self.data_directory = Path(record["node_directory"])
        self.log_path = self.cluster.space / "logs" / f"{self.name}.log"
        self.process = AdoptedProcess(record["pid"]) if record["pid"] else None


class LaunchedCluster(Cluster):
    """It needs a shaped network. Keyword arguments are options of `up`."""

    def __init__(self, directory, node_count, rack_count, **options):
        super().__init__(directory, node_count=0)
        self.nodes = [
            LaunchedNode(self, f"n{index}", f"r{index % rack_count}", {})
            for index in range(node_count)
        ]
        self._up_options = {"data_dir": self.directory / "data", "listen": "eth0"} | options
        assert ctypes.CDLL(None).prctl(_PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) == 0

    def start_on_network(self, network):
        hosts = self.directory / "hosts"
        hosts.mkdir()
        for node in self.nodes:
            (hosts / node.name).symlink_to(network.get_namespace_path(node))
        hostfile = self.directory / "hostfile"
        hostfile.write_text("".join(f"{node.name} {node.rack}\n" for node in self.nodes))
        launcher = f"nsenter --net={hosts}/{{host}} {{command}}"
        self.run_up(*format_options(hostfile=hostfile, launcher=launcher, **self._up_options))
        return self

    def start_stopped_nodes(self):
        if not all(node.process for node in self.nodes):
            self.run_up()

    def run_up(self, *options, check=True):
        try:
            return self.run_cli("up", *options, check=check)
        finally:
            for node in self.nodes:
                if not node.process and (self.space / "processes" / node.name).exists():
                    node.adopt_process()
