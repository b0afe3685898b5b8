"""A lost majority affects only the calls that need it, and `rostrum recover` replaces it."""

import collections
import os

import pytest

import rostrum
from lineage_stage import LineageStage
from restarts import start_nodes
from versions import check_versions, list_voters, put_names, put_versions, wait_for_protection

OPTIONS = {"failure_timeout": "2s"}


def put_committed_versions(client, count=24):
    """Put versions whose commit every voter has recorded, with the entries that follow them."""
    for stream in ("data", "padding"):
        client.create_stream(stream, durability="disk", keep_last=2)
    versions = put_versions(client, count=count)
    put_versions(client, "padding", count)
    return versions


def is_readable(client, name, **selector):
    try:
        client.get(name, **selector)
    except rostrum.LostError:
        return False
    return True


def kill_shard_majority(cluster):
    """Kill three voters of shard 0, such that the other groups keep their majorities."""
    controller, shard, *others = list_voters(cluster.get_status())
    names = sorted(shard, key=lambda name: sum(name in voters for voters in [controller, *others]))
    for name in names[:3]:
        cluster.get_node(name).kill()
    for name in names[:3]:
        cluster.get_node(name).wait_for_state("dead")
    return names[:3]


@pytest.mark.parametrize("crashes_all", [False, True])
def test_recover_restores_every_version_that_has_a_replica(start_cluster, crashes_all):
    """Two racks of four never return, or one stays away after a crash of every node."""
    cluster = start_cluster(8, rack_count=4, **OPTIONS)
    voters = list_voters(cluster.get_status())[1]
    voter_counts = collections.Counter(cluster.get_node(name).rack for name in sorted(voters))
    lost_racks = dict(voter_counts.most_common(1 if crashes_all else 2))
    lost_nodes = [node for node in cluster.nodes if node.rack in lost_racks]
    survivors = [node for node in cluster.nodes if node not in lost_nodes]
    versions = put_committed_versions(survivors[0].connect())
    for node in cluster.nodes if crashes_all else lost_nodes:
        node.kill()
    if crashes_all:
        start_nodes(survivors)

    def get_plan():
        result = cluster.run_cli("recover", check=False)
        return result if "--accept-loss" in result.stderr else None

    assert any(f'"{node.name}"' in cluster.wait_until(get_plan).stdout for node in lost_nodes)
    assert "Recovered: directory shard" in cluster.run_cli("recover", "--accept-loss").stdout
    client = survivors[-1].connect()
    check_versions(client, versions)
    unknown_names = {info.name for info, _ in versions if not is_readable(client, info.name)}
    assert unknown_names

    new_versions = put_versions(client, count=24)
    for info, payload in new_versions:
        assert info.version == (2**40 + 1 if info.name in unknown_names else 2)
        assert bytes(client.get(info.name).data) == payload
    with client.subscribe(min(unknown_names)) as subscription:
        events = [subscription.poll(timeout=30) for _ in range(3)]
    expected_events = [("data", 1, 1), ("lost", 2, 2**40), ("data", 2**40 + 1, 2**40 + 1)]
    assert [(event.kind, event.version, event.last_version) for event in events] == expected_events

    start_nodes(lost_nodes)
    wait_for_protection(cluster)
    check_versions(lost_nodes[0].connect(), versions + new_versions)
    assert "Nothing to recover" in cluster.run_cli("recover", "--accept-loss").stdout


def test_copies_that_the_surviving_log_lacks_stay_until_they_are_discarded(start_cluster):
    cluster = start_cluster(3, shards=1, **OPTIONS)
    survivor, *others = cluster.nodes
    versions = put_committed_versions(survivor.connect(), count=4)
    survivor.terminate()
    unknown_info = others[0].connect().put("data/0", os.urandom(200_000))
    for node in others:
        node.kill()
    start_nodes([survivor])
    assert "Recovered: the controller" in cluster.run_cli("recover", "--accept-loss").stdout
    client = survivor.connect()
    check_versions(client, versions)

    start_nodes(others)
    cluster.wait_for_status(lambda status: "keep 2 copies" in str(status["problems"]))
    assert client.put("data/0", b"new").version > unknown_info.version
    assert not is_readable(others[0].connect(), "data/0", version=unknown_info.version)
    cluster.run_cli("recover", "--discard-unknown")
    cluster.wait_for_status(lambda status: "--discard-unknown" not in str(status["problems"]))
    check_versions(client, versions)


@pytest.mark.parametrize("loses_shard", [False, True])
def test_stream_changes_survive_a_controller_log_that_lacks_them(start_cluster, loses_shard):
    cluster = start_cluster(10, shards=1, ram="16MB", **OPTIONS)
    controller_voters, shard_voters = list_voters(cluster.get_status())
    names = sorted(controller_voters, key=lambda name: name not in shard_voters)
    stale_voter, *lost_voters = map(cluster.get_node, names)
    others = [node for node in cluster.nodes if node.name not in controller_voters]
    client = others[0].connect()
    for stream in ("data", "padding"):
        client.create_stream(stream, durability="disk", keep_last=1)
    stale_voter.kill()
    client.update_stream("data", keep_last=3)
    client.create_stream("late", keep_last=2)
    payloads = [os.urandom(1000) for _ in range(3)]
    versions = [(client.put("data/0", payload), payload) for payload in payloads]
    put_versions(client, "padding")
    for node in lost_voters + others:
        node.kill()

    if loses_shard:
        lost_voters += [node for node in others if node.name in shard_voters][1:]
    start_nodes([node for node in cluster.nodes if node not in lost_voters])
    output = cluster.run_cli("recover", "--accept-loss").stdout
    assert "Recovered: the controller" in output
    assert ("Recovered: directory shard" in output) == loses_shard
    start_nodes(lost_voters)
    wait_for_protection(cluster)
    client = others[0].connect()
    check_versions(client, versions)
    with pytest.raises(rostrum.AlreadyExistsError, match="keep_last=2"):
        client.create_stream("late")


def test_list_includes_reclaimed_names_whose_latest_version_is_unknown(start_cluster):
    cluster = start_cluster(3, shards=1, shard_memory="1MB", **OPTIONS)
    client = cluster.connect("n0")
    client.create_stream("frame", min_age=0.001, tolerated_failures=0)
    names = [f"frame/{prefix}{index:03}" for prefix in "ac" for index in range(500)]
    put_names(client, names)
    cluster.wait_until(lambda: not list(client.list("frame/*")))
    for node in cluster.nodes[1:]:
        node.kill()
    cluster.run_cli("recover", "--accept-loss")
    assert [info.name for info in client.list("frame/*")] == names

    # These are known to have retired, and fill several scan steps.
    put_names(client, [f"frame/b{index}" for index in range(9000)])
    cluster.wait_until(lambda: not list(client.list("frame/b*")))
    assert [info.name for info in client.list("frame/*")] == names
    assert [info.name for info in client.list("*")] == names


def test_paused_node_rejoins_a_recovered_map_that_lacks_it(start_cluster):
    cluster = start_cluster(3, shards=1, **OPTIONS)
    survivor, *others = cluster.nodes
    survivor.terminate()
    late_node = cluster.add_node()
    late_node.wait_for_state("up")
    late_node.freeze()
    for node in others:
        node.kill()
    start_nodes([survivor])
    result = cluster.run_cli("recover", "--accept-loss", "--node", survivor.name)
    assert "Recovered: the controller" in result.stdout
    late_node.resume()
    cluster.wait_until(lambda: late_node.read_log().count("joined the space") == 2)


def test_outputs_stop_relying_on_pins_that_a_recovery_may_have_lost(start_cluster):
    cluster = start_cluster(15, shards=2, ram="16MB", **OPTIONS)
    shard_voters = list_voters(cluster.get_status())[1]
    survivors = [node for node in cluster.nodes if node.name not in shard_voters]
    stage = LineageStage(cluster)
    try:
        for node in survivors[1:3]:
            stage.start_worker(node.name)
        producer = stage.connect_producer(survivors[0].name)
        infos = [i for suffix in "0123" for i in stage.put_dependents(producer, 8, suffix=suffix)]
        put_versions(producer, "padding")
        kill_shard_majority(cluster)
        assert "Recovered" in cluster.run_cli("recover", "--accept-loss").stdout
        cluster.wait_until(
            lambda: all(len(producer.stat(i.name, i.version).replicas) == 2 for i in infos), 30
        )
    finally:
        stage.kill_workers()


def test_calls_that_do_not_need_a_lost_shard_work(start_cluster, disk_directory):
    cluster = start_cluster(15, shards=2, ram="16MB", **OPTIONS)
    cluster.connect().create_stream("data")
    shard_voters = list_voters(cluster.get_status())[1]
    client = next(node for node in cluster.nodes if node.name not in shard_voters).connect()
    names = {info.name for info, _ in put_versions(client)}
    dead_names = kill_shard_majority(cluster)

    readable_names = {name for name in names if is_readable(client, name)}
    with pytest.raises(rostrum.LostError, match=f'"{dead_names[0]}".*rostrum recover'):
        client.get(min(names - readable_names))
    assert [info.name for info in client.list(min(readable_names))] == [min(readable_names)]
    with pytest.raises(rostrum.LostError):
        list(client.list("data/*"))
    client.create_stream("other", keep_last=1)
    with client.subscribe("data/*") as subscription:
        assert {subscription.poll(timeout=30).name for _ in readable_names} == readable_names
        with pytest.raises(rostrum.LostError):
            subscription.poll(timeout=30)
    result = cluster.run_cli("export", "data", disk_directory / "archive", "--skip-lost")
    assert f"{len(readable_names)} versions" in result.stdout
    assert "1 lost shard" in result.stdout


def test_read_without_a_majority_names_the_cause_and_the_remedy(start_cluster):
    cluster = start_cluster(3, **OPTIONS)
    client = cluster.connect("n0")
    versions = put_committed_versions(client)
    for node in cluster.nodes[1:]:
        node.kill()
    with pytest.raises(rostrum.UnavailableError, match=r"do not answer.*rostrum recover"):
        client.get("data/0", timeout=5)

    cluster.run_cli("recover", "--accept-loss")
    check_versions(client, versions)
