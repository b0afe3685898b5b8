"""`status` does not take the first start of a node in a recovered space for a rejoin."""

from restarts import RECOVERY_OPTIONS, recover_from_survivor, stop_survivor


def test_new_node_of_a_recovered_space_is_no_rejoin(start_cluster):
    cluster = start_cluster(3, **RECOVERY_OPTIONS)
    cluster.connect("n2").create_stream("frame", tolerated_failures=0)
    for index in range(16):
        cluster.connect("n2").put(f"frame/{index}", b"x")
    stop_survivor(cluster)
    recover_from_survivor(cluster)
    cluster.add_node()
    status = cluster.wait_for_status(
        lambda status: status["versions"]["lost"] > 0 and "rejoins" in str(status["problems"])
    )
    (rejoins,) = [problem for problem in status["problems"] if "rejoins" in problem]
    assert '"n2"' in rejoins and '"n3"' not in rejoins
