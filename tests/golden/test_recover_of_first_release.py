"""`recover` keeps the numbers and retirements of a space that release 0.1 stopped with `down`."""

import json
import tarfile

from golden_space import COPY_ADDRESS, GOLDEN_PATHS, NODE_COUNT, describe_names, remove_owner


def test_recover_keeps_the_committed_versions(create_cluster):
    cluster = create_cluster(NODE_COUNT, listen=COPY_ADDRESS)
    with tarfile.open(GOLDEN_PATHS[0]) as archive:
        archive.extractall(cluster.directory, members=map(remove_owner, archive))
    survivor, *others = cluster.nodes
    survivor.start(wait=False)
    survivor.wait_for_port()
    assert "Recovered" in cluster.run_cli("recover", "--accept-loss").stdout
    for node in others:
        node.start()
    cluster.wait_for_status(lambda status: status["versions"]["lost"] == 0)

    name = "field/in-log"
    expected = json.loads((cluster.directory / "expected.json").read_text())["names"][name]
    assert describe_names(survivor.connect(), {name: len(expected)}) == {name: expected}
