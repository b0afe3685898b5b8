"""Ray's object store. A put keeps one copy, on the producer's node.

Each pair has two nodes of its own, because one pair already saturates the path between two nodes.
"""

import logging
import os
from unittest import mock

from handoff.systems import Array, BaseConsumer, BaseProducer, Setup

# By default, Ray reports usage statistics and finds its address through a public DNS server's.
os.environ["RAY_USAGE_STATS_ENABLED"] = "0"
os.environ["RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER"] = "0"

import ray
from ray._private import accelerators, internal_api, node
from ray.cluster_utils import Cluster

# By pair index.
PRODUCER_ADDRESS = "127.0.{}.2"
CONSUMER_ADDRESS = "127.0.{}.3"
HEAD_ADDRESS = PRODUCER_ADDRESS.format(0)
HEAD_PORT = 6379
SYSTEM_CONFIG = {
    "preallocate_plasma_memory": True,
    "object_manager_default_chunk_size": 2 << 20,
    "object_manager_max_bytes_in_flight": 8 << 20,
    "object_manager_rpc_threads_num": 2,
}


def start_servers(setup: Setup) -> None:
    os.environ["RAY_TMPDIR"] = str(setup.directory)
    # Accelerator detection and the API server both query cloud metadata addresses.
    accelerator_names = set(accelerators.get_all_accelerator_resource_names()) - {"GPU"}
    options = {
        "num_cpus": 0,
        "num_gpus": 0,
        "resources": dict.fromkeys(accelerator_names, 0),
        "object_store_memory": setup.store_bytes // setup.pair_count,
        "include_dashboard": False,
        "no_monitor": True,
    }
    with mock.patch.object(node.Node, "start_api_server"):
        cluster = Cluster(shutdown_at_exit=False)
        cluster.add_node(
            node_ip_address=HEAD_ADDRESS,
            gcs_server_port=HEAD_PORT,
            _system_config=SYSTEM_CONFIG,
            **options,
        )
        for pair_index in range(setup.pair_count):
            if pair_index > 0:
                cluster.add_node(node_ip_address=PRODUCER_ADDRESS.format(pair_index), **options)
            cluster.add_node(node_ip_address=CONSUMER_ADDRESS.format(pair_index), **options)


def connect_driver(node_address: str) -> None:
    ray.init(
        f"{HEAD_ADDRESS}:{HEAD_PORT}",
        _node_ip_address=node_address,
        logging_level=logging.ERROR,
        log_to_driver=False,
    )


class Producer(BaseProducer):
    def connect(self) -> None:
        connect_driver(PRODUCER_ADDRESS.format(self.pair_index))
        self.references = {}
        self.pipe.send(ray.get_runtime_context().get_node_id())

    def put(self, index: int, array: Array) -> None:
        self.references[index] = ray.put(array)
        self.pipe.send_bytes(ray.cloudpickle.dumps(self.references[index]))

    def discard(self, index: int) -> None:
        internal_api.free([self.references.pop(index)])


class Consumer(BaseConsumer):
    def connect(self) -> None:
        connect_driver(CONSUMER_ADDRESS.format(self.pair_index))
        if self.pipe.recv() == ray.get_runtime_context().get_node_id():
            raise RuntimeError("the producer and the consumer share one Ray node")

    def receive(self, index: int) -> Array:
        return ray.get(ray.cloudpickle.loads(self.pipe.recv_bytes()))
