"""Rostrum with default settings: two replicas, a synced commit and end-to-end verification."""

import os
import subprocess

import rostrum
from handoff.systems import Array, BaseConsumer, BaseProducer, Setup


def start_servers(setup: Setup) -> None:
    space = ["--space", str(setup.directory / "space")]
    subprocess.run(["rostrum", "create", *space, "--failure-domain", "node"], check=True)
    # The third node completes the directory's quorum. Its capacity for repair limits the puts.
    disk_bytes = max(2 * 10**9, 2 * setup.store_bytes)
    for name, ram_bytes in ("n0", setup.store_bytes), ("n1", setup.store_bytes), ("n2", 2**26):
        options = f"--name {name} --ram {ram_bytes} --disk {disk_bytes} --listen 127.0.0.1".split()
        options += os.environ.get("HANDOFF_NODE_OPTIONS", "").split()
        subprocess.Popen(
            ["rostrum", "node", *space, *options, "--data-dir", setup.directory / name]
        )
    subprocess.run(["rostrum", "init", *space, "--expect-nodes", "3"], check=True)
    with rostrum.connect(setup.directory / "space") as client:
        client.create_stream("pair", until_consumed=["consumers"])


class Producer(BaseProducer):
    def connect(self) -> None:
        self.client = rostrum.connect(self.setup.directory / "space", "n0")

    def put(self, index: int, array: Array) -> None:
        self.client.put(f"pair/{self.pair_index}", array)


class Consumer(BaseConsumer):
    def connect(self) -> None:
        client = rostrum.connect(self.setup.directory / "space", "n1")
        self.subscription = client.subscribe([f"pair/{self.pair_index}"], "consumers", copy=False)

    def receive(self, index: int) -> Array:
        self.event = next(self.subscription)
        return self.event.object.data

    def release(self, index: int) -> None:
        self.event.ack()
        del self.event
