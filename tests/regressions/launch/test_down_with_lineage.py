"""`down` does not report a version as saved whose only replica was on a silent node."""

import rostrum
from harness import wait_until


def test_down_names_the_silent_holder_of_a_version_with_lineage(start_cluster):
    cluster = start_cluster(4)
    for name in ("n0", "n1"):
        cluster.connect(name).register_recipe("copy", lambda inputs, _: bytes(inputs[0].data))
    client = cluster.connect("n3")
    payload = bytes(200_000)
    client.put("input", payload)
    lineage = rostrum.Lineage("copy", inputs=[("input", 1)], single_replica=True)
    wait_until(lambda: client.put("output", payload, lineage=lineage).protection == "lineage")
    cluster.get_node("n3").kill()
    result = cluster.run_cli("down", check=False)
    if result.returncode != 0:
        assert result.returncode == 7 and "n3" in result.stderr
        return

    # A regeneration has finished before the flush.
    for node in cluster.nodes[:3]:
        node.wait_for_exit()
        node.start(wait=False)
    assert cluster.connect("n2").stat("output").protection != "lineage"
