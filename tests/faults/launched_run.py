"""A CheckedRun on a LaunchedCluster with a shaped network."""

import contextlib
import itertools

import large_workload
import link_faults
import queue_workload
from adapters import add_adapters
from checked_run import CheckedRun
from fault_rounds import SEED, TOLERATED_FAILURES
from launched_cluster import LaunchedCluster
from mounts import mount_tmpfs
from recording_client import check_result
from shaped_network import open_shaped_network

WORKER_COUNT = 2
REPORTED_COUNTERS = ["relayed_bytes", "hedged_bytes", "repeated_bytes", "disk_read_bytes"]


class LaunchedRun(CheckedRun):
    """Each host that had a worker gets a new one after a crash."""

    def __init__(self, cluster, **options):
        super().__init__(cluster, seed=SEED, call_rate=10, **options)
        self.worker_nodes = {}
        self._counters = {}  # By counter and process.
        for stream, settings in large_workload.STREAMS.items():
            check_result(self.client.create_stream(stream, **settings))

    def start_missing_workers(self):
        for node in self.cluster.nodes[:WORKER_COUNT]:
            if node not in map(self.worker_nodes.get, self.workers):
                self.start_workers([node])
                self.worker_nodes[max(self.workers)] = node

    def close(self):
        """Print lower bounds that show which mechanisms the faults have reached."""
        for key in REPORTED_COUNTERS:
            print(key, sum(value for (name, _), value in self._counters.items() if name == key))
        super().close()

    def end_faults(self):
        super().end_faults()
        self.cluster.start_stopped_nodes()

    def recover_space(self, allow_loss=False):
        super().recover_space(allow_loss)
        for entry, key in itertools.product(self.cluster.get_status()["nodes"], REPORTED_COUNTERS):
            self._counters[key, entry["pid"]] = entry[key]
        self.start_missing_workers()
        if self._config["uses_queues_and_steps"]:  # Parked tasks would fill the space.
            self.cluster.run_cli("group", "retry", queue_workload.RETRY_GROUP)


@contextlib.contextmanager
def open_launched_run(directory, up_options=(), adapter_count=1, **run_options):
    """Yield a LaunchedRun with its workers, and its network."""
    up_options = {"ram": "128MB", "disk": "1GB"} | dict(up_options)
    up_options["listen"] = ",".join(f"eth{index}" for index in range(adapter_count))
    if TOLERATED_FAILURES != 1:
        up_options["tolerated_failures"] = TOLERATED_FAILURES
    rack_count = 2 * TOLERATED_FAILURES + 2
    with contextlib.ExitStack() as cleanup:
        if "spill_dir" in up_options:
            (directory / "data").mkdir()
            cleanup.enter_context(mount_tmpfs(directory / "data"))
        cluster = LaunchedCluster(directory, 2 * rack_count, rack_count, **up_options)
        cleanup.callback(cluster.close)
        network = cleanup.enter_context(open_shaped_network(cluster, link_faults.LINK_RATE))
        if adapter_count > 1:
            add_adapters(network, cluster.nodes, adapter_count, link_faults.LINK_RATE)
        run = LaunchedRun(cluster.start_on_network(network), **run_options)
        cleanup.callback(run.close)
        run.start_missing_workers()
        yield run, network
