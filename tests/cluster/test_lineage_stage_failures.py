"""Lineage while a whole stage fails or is redeployed, after a resume, and in a full space."""

import itertools
import time

import pytest

import rostrum
from lineage_stage import RECIPE, LineageStage, compute_output
from restarts import crash_and_resume_space
from versions import wait_for_problem

FAILURE_TIMEOUT = 2


@pytest.fixture
def start_space(start_cluster):
    return lambda **options: start_cluster(6, failure_timeout=f"{FAILURE_TIMEOUT}s", **options)


@pytest.fixture
def start_stage(create_cluster):
    """A function that returns a stage with workers. They end before its cluster does."""
    stages = []

    def start(cluster, worker_nodes=("n1", "n2"), **options):
        stages.append(stage := LineageStage(cluster, **options))
        for node in worker_nodes:
            stage.start_worker(node)
        return stage

    yield start
    for stage in stages:
        stage.kill_workers()


def consume_outputs(stage, subscription, count):
    for _ in range(count):
        event = subscription.poll(30)
        assert event is not None and event.kind == "data"
        stage.check_output(event.object)
        event.ack()


def test_versions_await_the_workers_of_a_restarted_stage(start_space, start_stage):
    cluster = start_space()
    stage = start_stage(cluster)
    stage.put_dependents(stage.connect_producer("n5"), 300)
    cluster.nodes[5].kill()
    stage.kill_workers()

    client = cluster.connect("n0")
    with client.subscribe("output/0", group="analysis") as subscription:
        time.sleep(4 * FAILURE_TIMEOUT)  # A version without a holder is lost after two.
        assert cluster.get_status()["versions"]["lost"] == 0
        wait_for_problem(cluster, "await a worker", RECIPE, '"output"', timeout=30)
        stage.start_worker("n3")
        consume_outputs(stage, subscription, 300)
    assert client.find_complete_step("output/0", 1) == 300
    cluster.wait_for_status(lambda status: RECIPE not in str(status["problems"]))


def test_run_resumes_from_a_step_that_awaits_a_worker(start_space, start_stage):
    cluster = start_space()
    stage = start_stage(cluster)
    client = cluster.connect("n0")
    client.create_stream("output", keep_steps=1)
    client.put("output/0", b"replicated", step=0)
    stage.put_dependents(stage.connect_producer("n5"), 5)
    cluster.nodes[5].kill()
    stage.kill_workers()
    cluster.nodes[5].wait_for_state("dead")

    assert client.find_complete_step("output/*", 1) == 5
    assert client.begin_run("output", 1) == rostrum.Run(1, 5)
    stage.start_worker("n3")  # Its regenerations need no run.
    stage.check_output(client.get("output/0", step=5))


def test_version_is_lost_after_the_worker_timeout_and_returns_with_a_worker(
    start_space, start_stage
):
    cluster = start_space(worker_timeout="1s")
    stage = start_stage(cluster)
    infos = stage.put_dependents(stage.connect_producer("n5"), 10)
    dependent = next(info for info in infos if info.protection == "lineage")
    cluster.nodes[5].kill()
    stage.kill_workers()
    with pytest.raises(rostrum.LostError, match="has no worker"):
        cluster.connect("n0").get(dependent.name, dependent.version)
    stage.start_worker("n3")
    cluster.wait_for_status(lambda status: status["versions"]["lost"] == 0)
    stage.check_readable(infos)


def test_stage_that_restarts_with_other_code_loses_nothing(start_space, start_stage):
    cluster = start_space()
    stage = start_stage(cluster)
    infos = stage.put_dependents(stage.connect_producer("n5"), 100)
    cluster.nodes[5].kill()
    stage.kill_workers()
    for node in ("n1", "n2"):
        stage.start_worker(node, code="corrected")
    cluster.wait_until(lambda: stage.get_recipe_status()["trust"] == "mismatched")
    time.sleep(3 * FAILURE_TIMEOUT)
    assert cluster.get_status()["versions"]["lost"] == 0
    wait_for_problem(cluster, "await a worker", "checksum", timeout=30)
    stage.start_worker("n3")
    stage.check_readable(infos)


def test_workers_that_restart_one_by_one_with_other_code_do_not_count(start_space, start_stage):
    cluster = start_space()
    stage = start_stage(cluster)
    infos = stage.put_dependents(stage.connect_producer("n5"), 300)
    for old_worker, node in zip(list(stage.workers), ("n1", "n2"), strict=True):
        stage.start_worker(node, code="corrected")
        stage.wait_for_worker_count(3)
        old_worker.kill()
        stage.wait_for_worker_count(2)
    assert stage.get_recipe_status()["trust"] == "mismatched"
    cluster.wait_until(lambda: stage.get_recipe_status()["dependent_versions"] == 0)

    stage.code = "corrected"
    infos += stage.put_dependents(stage.connect_producer("n5"), 10, suffix="corrected")
    cluster.nodes[5].kill()
    stage.check_readable(infos)


def test_first_output_of_a_producer_with_other_code_is_checked(start_space, start_stage):
    def compute_slowly(inputs, parameters):
        time.sleep(0.5)  # The pause between samples is 19 times as long.
        return compute_output("original", inputs[0].data, parameters)

    cluster = start_space()
    stage = start_stage(cluster, worker_nodes=[])
    for node in ("n1", "n2"):
        cluster.connect(node).register_recipe(RECIPE, compute_slowly)
    stage.connect_producer("n5")
    time.sleep(2)  # The samples of that producer end.
    stage.code = "corrected"
    info = stage.start_put(cluster.connect("n5"), "0", 1).result()
    client = cluster.connect("n0")
    cluster.wait_until(lambda: client.stat(info.name).protection == "replicas", timeout=20)
    cluster.nodes[5].kill()
    stage.check_readable([info])


def test_redeployment_does_not_affect_another_campaign_with_the_same_recipe_name(
    start_space, start_stage
):
    cluster = start_space()
    stable = start_stage(cluster)
    producer = stable.connect_producer("n5")  # Both of its workers have then checked its stream.
    redeployed = start_stage(cluster, ("n3", "n4"), stream="other")
    infos = stable.put_dependents(producer, 50)
    redeployed.connect_producer("n5")
    redeployed.wait_for_worker_count(4)
    redeployed.kill_workers()
    redeployed.code = "corrected"
    for node in ("n3", "n4"):
        redeployed.start_worker(node)
    new_producer = cluster.connect("n5")
    for _ in range(40):
        redeployed.put_probe(new_producer)
        time.sleep(0.1)

    status = stable.get_recipe_status()
    assert status["trust"] == "verified"
    assert status["streams"]["output"]["trust"] == "verified"
    dependent_count = sum(info.protection == "lineage" for info in infos)
    assert status["streams"]["output"]["dependent_versions"] == dependent_count
    cluster.wait_until(lambda: stable.put_probe(producer))
    other_infos = [redeployed.start_put(new_producer, "0", step).result() for step in range(1, 9)]
    cluster.nodes[5].kill()
    stable.check_readable(infos)
    redeployed.check_readable(other_infos)


@pytest.mark.parametrize("is_holder_late", [False, True])
def test_flushed_versions_survive_a_crash_after_a_resume(start_space, start_stage, is_holder_late):
    cluster = start_space()
    stage = start_stage(cluster)
    infos = stage.put_dependents(stage.connect_producer("n5"), 1500, size=70_000)
    cluster.run_cli("down")
    for node in cluster.nodes:
        node.wait_for_exit()
    for node in cluster.nodes[:5]:
        node.start(wait=False)
    if is_holder_late:
        cluster.wait_for_status(
            lambda status: status["recipes"].get(RECIPE, {}).get("regenerations", 0) > 0
        )
    cluster.nodes[5].start(wait=False)
    cluster.wait_until_ready()
    stage.check_readable(infos)

    stage.kill_workers()
    crash_and_resume_space(cluster)
    stage.check_readable(infos)


def test_flushed_copy_of_a_regenerated_version_survives_a_power_failure(start_space, start_stage):
    cluster = start_space()
    stage = start_stage(cluster)
    infos = stage.put_dependents(stage.connect_producer("n5"), 20)
    cluster.nodes[5].terminate()
    stage.check_readable(infos)
    stage.kill_workers()
    crash_and_resume_space(cluster)
    stage.check_readable(infos)


@pytest.mark.parametrize("do_all_workers_fail", [False, True])
def test_consumer_drains_a_space_too_full_for_replicas(
    start_space, start_stage, do_all_workers_fail
):
    cluster = start_space(ram="32MB", disk="32MB")
    client = cluster.connect("n0")
    client.create_stream("output", until_consumed=["analysis"])
    stage = start_stage(cluster)
    nodes = list(cluster.nodes)
    # The puts need capacity for their replicas, so the space has it only until they are done.
    spare_nodes = [cluster.add_node(ram="64MB", disk="512MB") for _ in range(3)]
    for node, spare_node in zip(nodes, itertools.cycle(spare_nodes)):
        producer = stage.connect_producer(spare_node.name)
        stage.put_dependents(producer, 40, 1_000_000, suffix=node.name)
    for node in spare_nodes:
        cluster.run_cli("drain", node.name, "--allow-capacity-loss")
    assert stage.get_recipe_status()["dependent_versions"] > 120
    cluster.nodes[5].kill()
    stage.workers[0].kill()
    if do_all_workers_fail:
        stage.kill_workers()
    time.sleep(2 * FAILURE_TIMEOUT)  # Conversions take the free capacity.
    if do_all_workers_fail:
        stage.start_worker("n3")

    for version in range(1, 41):
        names = [f"output/{node.name}" for node in nodes]
        for name in names:
            stage.check_output(client.get(name, version, timeout=30))
        for name in names:
            client.ack(name, version, "analysis")


def test_awaited_version_is_regenerated_before_the_backlog(start_space, start_stage):
    is_slow = False

    def compute(inputs, parameters):
        time.sleep(0.05 if is_slow else 0)
        return compute_output("original", inputs[0].data, parameters)

    cluster = start_space()
    stage = start_stage(cluster, worker_nodes=[])
    for node in ("n1", "n2"):
        cluster.connect(node).register_recipe(RECIPE, compute)
    infos = stage.put_dependents(stage.connect_producer("n5"), 2000)
    is_slow = True
    cluster.nodes[5].kill()
    stage.check_readable(infos[::-200])
    assert stage.get_recipe_status()["regenerations"] < 1000
    is_slow = False
    stage.check_readable(infos)


def test_pins_cause_no_log_writes_in_an_idle_space(start_space, start_stage):
    def read_log_times():
        return {
            path: path.stat().st_mtime_ns
            for node in cluster.nodes
            for path in node.data_directory.glob("**/group-*/log-*")
        }

    def is_idle():
        times = read_log_times()
        time.sleep(2 * FAILURE_TIMEOUT)  # Every pin is checked once in each.
        return times and read_log_times() == times

    cluster = start_space()
    stage = start_stage(cluster)
    stage.put_dependents(stage.connect_producer("n5"), 500)
    cluster.wait_until(is_idle, description="the logs to be idle")
