"""Two backlogged streams together leave the next stage as much as one stream does."""

import concurrent.futures
import contextlib
import threading
import time

import rostrum
from backpressure import UNDECIDED_ERRORS
from harness import wait_until
from local_space import LocalSpace

SNAPSHOT, SAMPLE, MODEL = bytes(1_000_000), bytes(500_000), bytes(7_000_000)


class Stages:
    """The stages before training. Each repeats a put after backpressure, until `stop` is set."""

    def __init__(self):
        self.stop = threading.Event()
        self.last_put_time = time.monotonic()

    def put_version(self, client, name, data, **options):
        while not self.stop.is_set():
            with contextlib.suppress(rostrum.BackpressureError, *UNDECIDED_ERRORS):
                with contextlib.suppress(rostrum.AlreadyExistsError):  # An earlier attempt.
                    client.put(name, data, timeout=2, **options)
                self.last_put_time = time.monotonic()
                return True
        return False

    def run_producer(self, client, name, data):
        while self.put_version(client, name, data):
            pass

    def run_analysis(self, client):
        with client.subscribe("snapshot/*", group="analysis") as subscription:
            while not self.stop.is_set():
                if event := subscription.poll(0.2):
                    name = event.name.replace("snapshot", "reduced")
                    if self.put_version(client, name, SAMPLE, sequence=event.sequence):
                        event.ack()


def test_full_space_with_three_stages_drains(disk_directory):
    directory = disk_directory
    stages = Stages()
    with contextlib.ExitStack() as cleanup:
        space = cleanup.enter_context(LocalSpace(directory, nodes=3, ram="32MB", disk="64MB"))
        space.start()
        clients = [space.connect(f"n{index}") for index in range(3)]
        training = space.connect()
        training.create_stream("snapshot", until_consumed=["analysis"])
        training.create_stream("reduced", until_consumed=["training"])
        training.create_stream("model", keep_last=1)
        training.put("model", MODEL)

        pool = cleanup.enter_context(concurrent.futures.ThreadPoolExecutor(6))
        cleanup.callback(stages.stop.set)
        for rank, client in enumerate(clients):
            pool.submit(stages.run_producer, client, f"snapshot/{rank}", SNAPSHOT)
            pool.submit(stages.run_analysis, client)
        wait_until(lambda: time.monotonic() - stages.last_put_time > 5, description="a full space")

        with training.subscribe("reduced/*", group="training") as subscription:
            for _ in range(10):
                event = subscription.poll(30)
                training.put("model", MODEL, timeout=60)
                event.ack()
