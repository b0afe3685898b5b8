"""`recover --accept-loss` bootstraps only the groups that its plan has named."""

from versions import list_voters, put_versions


def test_recover_changes_only_the_groups_of_its_plan(start_cluster):
    cluster = start_cluster(12, shards=1, failure_timeout="2s", ram="16MB")
    controller_voters, shard_voters = list_voters(cluster.get_status())
    client = cluster.connect()
    client.create_stream("data", durability="disk")
    put_versions(client)
    lost_names = (controller_voters | shard_voters) - {min(controller_voters - shard_voters)}
    survivors = [node for node in cluster.nodes if node.name not in lost_names]
    for node in cluster.nodes:
        node.kill()
    for node in survivors:
        node.start(wait=False)
        node.wait_for_port()

    plan = cluster.run_cli("recover", check=False).stdout
    assert "Lost: the controller" in plan
    result = cluster.run_cli("recover", "--accept-loss", "--timeout=60s", check=False)
    assert "directory shard 0 is lost too" in result.stderr
    output = cluster.run_cli("recover", "--accept-loss").stdout
    assert "no log survives" in output
    assert "Recovered: directory shard 0" in output
