"""subscribe_steps, for single subscribers, shared groups and collective readers."""

import itertools
import os
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

import rostrum
from harness import make_environment, spawn_process


def begin_stream(client, stream, name_count=3):
    client.create_stream(stream, until_consumed=["analysis"])
    return client.begin_run(stream, name_count).id


def put_steps(client, stream, steps, run, ranks=range(3)):
    for step in steps:
        for rank in ranks:
            client.put_async(f"{stream}/{rank}", {"x": 100 * step + rank}, step, run=run)
    client.flush()


def list_retained_steps(client, stream):
    return sorted({info.step for info in client.list_versions(f"{stream}/*")})


def consume_steps(subscription):
    numbers = []
    with subscription:
        for step in subscription:
            assert step.read("x").tolist() == [100 * step.step + rank for rank in range(3)]
            numbers.append(step.step)
            step.ack()
    return numbers


@pytest.mark.parametrize("has_run", [True, False])
def test_complete_steps_arrive_in_order(shared_cluster, stream, has_run):
    client = shared_cluster.connect()
    subscription = client.subscribe_steps(stream, name_count=None if has_run else 3)
    assert subscription.poll(0) is None and not subscription.ended
    run = client.begin_run(stream, 3).id if has_run else None
    with ThreadPoolExecutor() as pool:
        numbers = pool.submit(consume_steps, subscription)
        for step in range(-2, 40):
            put_steps(client, stream, [step], run, range(2 if step % 10 == 9 else 3))
        client.close_stream(stream)
        assert numbers.result() == [step for step in range(-2, 40) if step % 10 != 9]
    assert consume_steps(client.subscribe_steps(stream, name_count=3)) == numbers.result()


def test_members_share_the_steps(shared_cluster, stream):
    client = shared_cluster.connect()
    run = begin_stream(client, stream)
    members = [node.connect().subscribe_steps(stream, "analysis") for node in shared_cluster.nodes]
    put_steps(client, stream, range(3), run)
    first_steps = [member.poll() for member in members]
    assert [step.step for step in first_steps] == [0, 1, 2]
    assert members[0].poll(0.1) is None
    for step in first_steps:
        step.ack()
    with ThreadPoolExecutor() as pool:
        results = [pool.submit(consume_steps, member) for member in members]
        put_steps(client, stream, range(3, 200), run)
        client.close_stream(stream)
        numbers = [result.result() for result in results]
    assert all(member_numbers == sorted(member_numbers) for member_numbers in numbers)
    assert sorted(itertools.chain(*numbers)) == list(range(3, 200))
    assert list_retained_steps(client, stream) == []


def test_group_discards_only_an_incomplete_step_below_a_complete_one(shared_cluster, stream):
    client = shared_cluster.connect()
    run = begin_stream(client, stream)
    put_steps(client, stream, [1], run)
    put_steps(client, stream, [2], run, range(2))
    put_steps(client, stream, [3], run)
    put_steps(client, stream, [4], run, range(1))
    client.ack(f"{stream}/0", 1, "analysis")  # It says nothing about the other names.
    client.close_stream(stream)
    subscription = client.subscribe_steps(stream, "analysis")
    assert consume_steps(subscription) == [3]
    assert subscription.skipped_steps == [(1, "retired"), (2, "incomplete"), (4, "incomplete")]
    assert list_retained_steps(client, stream) == [1, 4]


def test_retired_steps_are_counted(shared_cluster, stream):
    client = shared_cluster.connect()
    client.create_stream(stream, keep_last=2)
    subscription = client.subscribe_steps(stream)
    put_steps(client, stream, range(7), client.begin_run(stream, 3).id)
    client.close_stream(stream)
    assert (consume_steps(subscription), subscription.retired_count) == ([5, 6], 5)


MEMBER = """
import rostrum, sys
step = rostrum.connect().subscribe_steps("field", "analysis").poll()
print(step.step, flush=True)
sys.stdin.read()
"""


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_step_moves_only_when_its_member_fails(start_cluster, signal_number):
    cluster = start_cluster(failure_timeout="2s")
    client = cluster.connect()
    put_steps(client, "field", [1, 2], begin_stream(client, "field"))
    client.close_stream("field")
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    environment = make_environment(cluster.space)
    with spawn_process([sys.executable, "-c", MEMBER], env=environment, **pipes) as member:
        try:
            assert member.stdout.readline() == "1\n"
            subscription = client.subscribe_steps("field", "analysis")
            subscription.poll().ack()
            assert subscription.poll(5) is None and not subscription.ended
            os.kill(member.pid, signal_number)
            assert consume_steps(subscription) == [1]
        finally:
            member.kill()


def test_closed_member_hands_over_its_steps(shared_cluster, stream):
    client = shared_cluster.connect()
    put_steps(client, stream, [1, 2, 3], begin_stream(client, stream))
    client.close_stream(stream)
    with client.subscribe_steps(stream, "analysis") as member:
        steps = list(member)
    steps[1].ack()
    with client.subscribe_steps(stream, "analysis") as successor:
        assert [successor.poll(0).step for _ in range(2)] == [1, 3]


def open_readers(client, stream, size):
    return [client.subscribe_steps(stream, "analysis", reader=(rank, size)) for rank in range(size)]


def test_step_is_consumed_once_every_reader_has_acknowledged(shared_cluster, stream):
    client = shared_cluster.connect()
    put_steps(client, stream, range(4), begin_stream(client, stream))
    client.close_stream(stream)
    first, second = open_readers(client, stream, 2)
    assert consume_steps(first) == list_retained_steps(client, stream) == [0, 1, 2, 3]
    second.poll().ack()
    assert list_retained_steps(client, stream) == [1, 2, 3]

    # The restarted first reader needs step 1 again, although its predecessor acknowledged it.
    first, restarted_second = open_readers(client, stream, 2)
    with pytest.raises(rostrum.FencedError, match="replaced reader"):
        second.poll().ack()
    restarted_second.poll().ack()
    assert list_retained_steps(client, stream) == [1, 2, 3]
    first.poll().ack()
    assert list_retained_steps(client, stream) == [2, 3]

    assert consume_steps(restarted_second) == [2, 3]
    assert consume_steps(client.subscribe_steps(stream, "analysis", reader=(0, 3))) == [2, 3]
    assert consume_steps(client.subscribe_steps(stream, "analysis", reader=(2, 3))) == [2, 3]
    assert list_retained_steps(client, stream) == [2, 3]
    assert consume_steps(client.subscribe_steps(stream, "analysis", reader=(1, 3))) == [2, 3]
    assert list_retained_steps(client, stream) == []


def test_acknowledgement_of_an_ended_reader_outlasts_every_node(start_cluster):
    cluster = start_cluster(3)
    client = cluster.connect()
    put_steps(client, "field", [1, 2], begin_stream(client, "field"))
    client.close_stream("field")
    first, second = open_readers(client, "field", 2)
    assert consume_steps(first) == [1, 2]
    for node in cluster.nodes:
        node.restart()
        cluster.wait_until_ready()
    assert consume_steps(second) == [1, 2]
    assert list_retained_steps(client, "field") == []


@pytest.mark.parametrize(
    "options",
    [{"reader": (0, 1)}, {"group": "a", "reader": (2, 2)}, {"group": "a", "reader": (0, 65537)}],
)
def test_invalid_reader(shared_cluster, options):
    with pytest.raises(rostrum.InvalidArgumentError, match="reader"):
        shared_cluster.connect().subscribe_steps("field", **options)


@pytest.mark.parametrize(
    "options", [{}, {"group": "analysis"}, {"group": "analysis", "reader": (0, 1)}], ids=len
)
def test_rolled_back_step_is_delivered_again(shared_cluster, stream, options):
    client = shared_cluster.connect()
    run = begin_stream(client, stream)
    put_steps(client, stream, [1, 2], run)
    subscription = client.subscribe_steps(stream, **options)
    _, rolled_back = subscription.poll(), subscription.poll()
    client.retire_after_step(f"{stream}/*", 1)
    run = client.begin_run(stream, 3).id
    put_steps(client, stream, [2], run)
    rolled_back.ack()
    assert list_retained_steps(client, stream) == [1, 2]
    repeated = subscription.poll()
    assert (repeated.step, repeated.run) == (2, run)
    client.delete_stream(stream)
    put_steps(client, stream, [3], client.begin_run(stream, 3).id)
    assert list(subscription) == []


@pytest.mark.parametrize("is_collective", [False, True])
def test_groups_consume_every_step_while_nodes_fail(start_cluster, is_collective):
    cluster = start_cluster(5)
    writer = cluster.connect("n0")
    run = begin_stream(writer, "field")
    subscriptions = [
        node.connect().subscribe_steps(
            "field", "analysis", reader=(rank, 3) if is_collective else None
        )
        for rank, node in enumerate(cluster.nodes[:3])
    ]
    put_steps(writer, "field", [0], run)
    if is_collective:
        subscriptions[0].poll().ack()  # Every leader that knows of it fails.
    with ThreadPoolExecutor() as pool:
        results = [pool.submit(consume_steps, member) for member in subscriptions[:2]]
        try:
            for index, node in enumerate(cluster.nodes):
                put_steps(writer, "field", range(20 * index + 1, 20 * index + 11), run)
                node.kill()
                put_steps(writer, "field", range(20 * index + 11, 20 * index + 21), run)
                node.start()
                cluster.wait_for_status(lambda status: not status["problems"])
            results.append(pool.submit(consume_steps, subscriptions[2]))
            cluster.wait_until(lambda: not list_retained_steps(writer, "field"))
        finally:
            writer.close_stream("field")
        numbers = [result.result() for result in results]
    if is_collective:
        assert numbers == [list(range(1, 101)), list(range(101)), list(range(101))]
    else:
        assert set(itertools.chain(*numbers)) == set(range(101))


def test_forked_child_becomes_a_member(shared_cluster, stream):
    client = shared_cluster.connect()
    put_steps(client, stream, [1, 2], begin_stream(client, stream))
    subscription = client.subscribe_steps(stream, "analysis")
    step = subscription.poll()
    if (pid := os.fork()) == 0:
        exit_code = 1
        try:
            subscription.poll().ack()
            exit_code = int(step.read("x").tolist() != [100, 101, 102])
        finally:
            os._exit(exit_code)
    assert os.waitpid(pid, 0)[1] == 0
    assert list_retained_steps(client, stream) == [1]
