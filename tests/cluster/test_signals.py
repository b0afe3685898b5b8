"""No catchable signal ends a node without a flush."""

import signal
import time

import pytest

from payloads import MIB, check_payload, put_payload
from restarts import resume_space


def put_objects(cluster):
    client = cluster.connect("n0")
    return [put_payload(client, f"data/{index}", 1, 2 * MIB) for index in range(10)]


def resume_and_check(cluster, infos):
    assert [node.wait_for_exit() for node in cluster.nodes] == [0] * len(cluster.nodes)
    resume_space(cluster)
    client = cluster.connect("n1")
    for info in infos:
        check_payload(client, info)


def test_repeated_sigterm_does_not_interrupt_the_flush(start_cluster):
    cluster = start_cluster(3)
    infos = put_objects(cluster)
    while running_nodes := [node for node in cluster.nodes if node.is_running()]:
        for node in running_nodes:
            node.process.terminate()
        time.sleep(0.001)
    resume_and_check(cluster, infos)


@pytest.mark.parametrize("signal_name", ["SIGHUP", "SIGXCPU", "SIGABRT"])
def test_termination_signal_flushes_the_replicas(create_cluster, signal_name):
    cluster = create_cluster(3)
    for node in cluster.nodes:
        node.command_prefix = ["env", "--default-signal"]
    infos = put_objects(cluster.start())
    for node in cluster.nodes:
        node.process.send_signal(signal.Signals[signal_name])
    resume_and_check(cluster, infos)


def test_notification_signals_and_sighup_under_nohup_are_ignored(create_cluster):
    cluster = create_cluster(3)
    for node in cluster.nodes:
        node.command_prefix = ["nohup"]
    infos = put_objects(cluster.start())
    for name in ["USR1", "USR2", "ALRM", "VTALRM", "PROF", "IO", "RTMIN", "RTMAX", "HUP"]:
        for node in cluster.nodes:
            node.process.send_signal(signal.Signals[f"SIG{name}"])
    client = cluster.connect("n1")
    for info in infos:
        check_payload(client, info)
    assert all(node.is_running() for node in cluster.nodes)
