"""Half of the racks fail during puts, again and again, and `rostrum recover` follows."""

import collections
import concurrent.futures
import contextlib
import itertools
import threading
import time

import pytest

import rostrum
from fault_rounds import CLUSTER_OPTIONS, DURATION, run_random_rounds, sleep_randomly
from recording_client import generate_payload

pytestmark = pytest.mark.timeout(600 + 2 * DURATION)


def generate_data(name, step):
    return generate_payload(name, step)[:100_000].tobytes()


def check_read(client, info, **selector):
    """Only `lost` and `unavailable` may replace the version `info`, or a newer one."""
    with contextlib.suppress(rostrum.LostError, rostrum.UnavailableError):
        result = client.get(info.name, timeout=1, **selector)
        assert result.step == info.step or (result.step > info.step and not selector), info
        assert result.data == generate_data(info.name, result.step), info


def put_and_read_versions(client, name, infos, stopped):
    errors = rostrum.UnavailableError, rostrum.OutcomeUnknownError, rostrum.BackpressureError
    for step in itertools.takewhile(lambda _: not stopped.wait(0.05), itertools.count(1)):
        with contextlib.suppress(*errors):
            infos.append(client.put(name, generate_data(name, step), step=step, timeout=1))
        if infos:
            check_read(client, infos[-1])


def test_no_version_number_is_reused_and_no_latest_version_is_stale(start_cluster, start_run):
    cluster = start_cluster(**CLUSTER_OPTIONS)
    infos = {node: [] for node in cluster.nodes}
    idle_infos, stopped = [], threading.Event()

    def wait_for_puts():
        counts = {node: len(items) for node, items in infos.items()}
        cluster.wait_until(lambda: all(len(infos[node]) > counts[node] + 2 for node in infos))

    def run_recovery_round(generator, run, _network):
        voters = generator.choice(cluster.get_status()["shards"])["voters"]
        generator.shuffle(voters)
        voter_counts = collections.Counter(cluster.get_node(name).rack for name in voters)
        racks = dict(voter_counts.most_common(CLUSTER_OPTIONS["rack_count"] // 2))
        victims = [node for node in cluster.nodes if node.rack in racks]
        survivors = [node for node in cluster.nodes if node not in victims]
        clients = [victims[0].connect(), survivors[0].connect()]
        wait_for_puts()

        # The survivors miss these puts, in the shards of which the victims are a majority.
        run.inject_fault("freeze", survivors)
        step, puts = time.monotonic_ns(), []
        with contextlib.suppress(rostrum.UnavailableError):  # The node can detect its isolation.
            for name in (f"idle/{index}" for index in range(16)):
                data = generate_data(name, step)
                puts.append(clients[0].put_async(name, data, step=step, timeout=2))
        for put in puts:
            with contextlib.suppress(rostrum.Error):
                idle_infos.append(put.result())
        for node in victims:
            node.kill()
        if generator.random() < 0.5:
            run.inject_fault("kill", survivors)
        run.end_faults()
        run.inject_fault("kill", victims)
        for node in survivors:
            node.wait_for_port()

        cluster.wait_until(
            lambda: "--accept-loss" in cluster.run_cli("recover", check=False).stderr
        )
        cluster.run_cli("recover", "--accept-loss")
        for info in idle_infos:
            check_read(clients[1], info)
        sleep_randomly(generator)
        run.recover_space(allow_loss=True)
        wait_for_puts()

    with concurrent.futures.ThreadPoolExecutor(len(infos)) as pool:
        writers = [
            pool.submit(put_and_read_versions, node.connect(), f"busy/{node.name}", items, stopped)
            for node, items in infos.items()
        ]
        try:
            run_random_rounds([run_recovery_round], start_run(cluster))
        finally:
            stopped.set()
            for writer in writers:
                writer.result()

    client = cluster.connect()
    all_infos = list(itertools.chain(idle_infos, *infos.values()))
    assert len({(info.name, info.version) for info in all_infos}) == len(all_infos)
    for info in all_infos:
        check_read(client, info)
        check_read(client, info, version=info.version)
    for items in infos.values():
        assert client.get(items[-1].name, version=items[-1].version).step == items[-1].step
