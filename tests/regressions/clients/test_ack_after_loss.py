"""A version that was read counts as consumed, although it is lost before its acknowledgement."""

import threading

import pytest

import rostrum
from torch_programs import run_torch_script


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(3)
    cluster.connect().create_stream("field", until_consumed=["analysis"], tolerated_failures=0)
    cluster.connect("n2").put("field/0", bytes(1000))
    return cluster


def count_retained_versions(cluster):
    cluster.nodes[2].start()
    cluster.wait_for_status(lambda status: status["versions"]["lost"] == 0)
    return len(list(cluster.connect("n0").list("field/*")))


@pytest.mark.parametrize("method", ["get", "poll"])
@pytest.mark.parametrize("sees_loss", [False, True])
def test_client_ack_follows_the_last_read(cluster, method, sees_loss):
    client = cluster.connect("n0")

    def can_read_version():
        try:
            if method == "poll":
                return client.subscribe("field/*").poll(30).kind == "data"
            return client.get("field/0").version == 1
        except rostrum.LostError:
            return False

    assert can_read_version()
    cluster.nodes[2].terminate()
    cluster.wait_for_status(lambda status: status["versions"]["lost"] == 1)
    assert not (sees_loss and can_read_version())
    client.ack("field/0", 1, "analysis")
    assert count_retained_versions(cluster) == sees_loss


def test_commit_consumes_a_sample_that_was_lost_after_its_batch(cluster):
    script = """
import contextlib
dataset = StreamDataset(client, "field/*", "analysis")
for batch_id, _ in dataset.load_batches(1, num_workers=1):
    os.kill(arguments["holder_pid"], signal.SIGTERM)
    with contextlib.suppress(rostrum.LostError):
        while client.stat("field/0"):
            time.sleep(0.1)
    dataset.commit([batch_id])
    break
print("null")
"""
    run_torch_script(cluster, script, holder_pid=cluster.nodes[2].pid)
    cluster.nodes[2].wait_for_exit()
    assert count_retained_versions(cluster) == 0


def test_read_of_a_deleted_stream_does_not_consume_its_successor(cluster):
    client = cluster.connect("n0")
    client.get("field/0")
    client.delete_stream("field")
    client.create_stream("field", until_consumed=["analysis"], tolerated_failures=0)
    cluster.connect("n2").put("field/0", bytes(1000))
    cluster.nodes[2].terminate()
    cluster.wait_for_status(lambda status: status["versions"]["lost"] == 1)
    client.ack("field/0", 1, "analysis")
    assert count_retained_versions(cluster) == 1


def test_input_of_a_recipe_sample_is_no_read_of_its_client(cluster):
    client, producer = cluster.connect("n0"), cluster.connect("n1")
    has_run_recipe = threading.Event()

    def expand_input(inputs, _):
        has_run_recipe.set()
        return bytes(inputs[0].data) * 200

    def put_output():
        producer.put(
            "output",
            bytes(200_000),
            lineage=rostrum.Lineage("expand", [("field/0", 1)], single_replica=True),
        )
        return has_run_recipe.wait(0.3)

    client.register_recipe("expand", expand_input)
    cluster.wait_until(put_output)
    cluster.nodes[2].terminate()
    cluster.wait_for_status(lambda status: status["versions"]["lost"] == 1)
    client.ack("field/0", 1, "analysis")
    assert count_retained_versions(cluster) == 1
