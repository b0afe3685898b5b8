"""Puts the steps of a run."""

import contextlib
import itertools

import rostrum
from backpressure import put_unless_full
from events import run_consumer
from harness import EXECUTABLE, run_program, wait_until


def put_step(client, step, ranks=(0, 1), stream="field", **options):
    for rank in ranks:
        client.put(f"{stream}/{rank}", f"{rank}:{step}".encode(), step=step, **options)


def run_stage(cluster, *arguments, **options):
    """Run `rostrum run` to its end."""
    return run_program(EXECUTABLE, "run", f"--space={cluster.space}", *arguments, **options)


def wait_for_run(client, stream):
    """Repeat begin_run of one name while it raises LostError, and return the first run."""

    def try_begin_run():
        with contextlib.suppress(rostrum.LostError):
            return client.begin_run(stream, name_count=1, timeout=60)

    return wait_until(try_begin_run, description="a run that needs no lost step")


def check_slow_rank_catches_up(cluster, **stream_options):
    """One rank of a run puts until it gets backpressure. The other must then put 20 steps.

    The group "analysis" consumes complete steps, and any other group each version.
    """
    client = cluster.connect()
    client.create_stream("field", **stream_options)
    run = client.begin_run("field", name_count=2)
    snapshot = bytes(1_000_000)
    with contextlib.ExitStack() as consumers:
        for group in stream_options.get("until_consumed", []):
            options = {"group": group, "complete_steps": group == "analysis"}
            consumers.enter_context(run_consumer(cluster.connect(), "field/*", **options))
        fast_clients = [node.connect() for node in cluster.nodes]
        with contextlib.suppress(rostrum.BackpressureError):
            for step, fast_client in enumerate(itertools.cycle(fast_clients), start=1):
                put_unless_full(
                    fast_client, "field/fast", snapshot, step=step, run=run.id, timeout=5
                )
        for step in range(1, 21):
            client.put("field/slow", snapshot, step=step, run=run.id, timeout=30)
