"""In a full space, a stream with keep_steps leaves capacity for slow ranks and the next stage."""

import contextlib
import itertools

import pytest

import rostrum
from backpressure import put_unless_full
from run_steps import check_slow_rank_catches_up

MIB = 1 << 20


def start_run(start_cluster, name_count, **stream_options):
    """Return a client of each node, and the id of a run of the stream "sim"."""
    clients = [node.connect() for node in start_cluster(3, ram="32MiB", disk="96MiB").nodes]
    clients[0].create_stream("sim", **stream_options)
    return clients, clients[0].begin_run("sim", name_count=name_count).id


def fill_space(clients, name, run, step_interval=1, group=None):
    """Put steps of `name` until backpressure. `group` acknowledges each of them at once."""
    with contextlib.suppress(rostrum.BackpressureError):
        for index, client in enumerate(itertools.cycle(clients), start=1):
            info = put_unless_full(
                client, name, bytes(MIB // 2), step=index * step_interval, run=run, timeout=5
            )
            if group:
                client.ack(name, info.version, group)


def test_slow_rank_catches_up(start_cluster):
    check_slow_rank_catches_up(start_cluster(ram="32MB", disk="64MB"), keep_steps=2)


@pytest.mark.parametrize("groups", [[], ["monitor"], ["monitor", "analysis"]], ids=len)
def test_slow_rank_puts_one_name_more_often(start_cluster, groups):
    (fast, slow, consumer), run = start_run(start_cluster, 3, until_consumed=groups, keep_steps=2)
    fill_space([fast], "sim/fast", run, step_interval=2)
    options = {"run": run, "timeout": 30}
    for step in range(1, 21):
        energy = slow.put("sim/energy", bytes(1000), step=step, **options)
        if groups:
            consumer.ack(energy.name, energy.version, "monitor")
        if step % 2 == 0:
            field = slow.put("sim/slow", bytes(MIB // 2), step=step, **options)
            for name, group in itertools.product(("sim/fast", "sim/slow"), groups):
                consumer.ack(name, field.version, group)


def test_run_without_a_slow_rank_leaves_the_next_stages_reserve(start_cluster):
    clients, run = start_run(start_cluster, 1, keep_steps=1000)
    fill_space(clients, "sim/field", run)
    clients[0].put("output", bytes(4 * MIB), timeout=30)


@pytest.mark.parametrize(
    ("groups", "fast_names"),
    [(["archive"], ["sim/fast"]), (["archive", "analysis"], ["sim/fastest", "sim/fast"])],
    ids=["one_group", "two_groups"],
)
def test_acknowledged_fast_rank_leaves_the_slow_ranks_reserve(start_cluster, groups, fast_names):
    names = [*fast_names, "sim/slow"]
    clients, run = start_run(start_cluster, len(names), until_consumed=groups, keep_steps=2)
    for name in fast_names:
        fill_space(clients, name, run, group="archive")
    for step in range(1, 6):
        for name in fast_names:
            if clients[0].stat(name).step < step:  # The fastest rank may have left it no capacity.
                clients[0].put(name, bytes(MIB // 2), step=step, run=run, timeout=30)
        info = clients[0].put("sim/slow", bytes(MIB // 2), step=step, run=run, timeout=30)
        for name, group in itertools.product(names, groups):
            clients[0].ack(name, info.version, group)
