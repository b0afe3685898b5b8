"""`recover` gives one version number to two puts of a name that came from a recovered space.

An imported or restored name starts in the number range of the source's generation, here 1.
RecoveryTable::FindUnknownLatest adds the new generation, 2, to that, so the next put is version
3 * 2**40 + 1. That is the range of generation 3, which is not reserved. If recovery 3 finds no log
of the shard, the name starts at 3 * 2**40 + 1 again, and a get of the earlier put's number returns
the bytes of the later put.
"""

import time

import pytest

from restarts import recover_from_survivor, stop_survivor
from versions import list_voters, read_or_get_error, wait_until_protected

pytestmark = pytest.mark.tmpfs

OPTIONS = {"shards": 1, "failure_timeout": "1s", "ram": "16MB"}


def wipe_voters_and_recover(cluster, wiped_count):
    """Restart `wiped_count` of the shard's five voters with empty disks, and recover the shard."""
    wait_until_protected(cluster)
    time.sleep(1)  # A voter records a commit within 200 ms.
    controller_voters, shard_voters = list_voters(cluster.get_status())
    names = sorted(shard_voters, key=lambda name: name in controller_voters)[:wiped_count]
    nodes = [cluster.get_node(name) for name in names]
    for node in nodes:
        node.kill()
    for node in nodes:
        node.restart(disk="empty", wait=False)
    for node in nodes:
        node.wait_for_port()
    output = cluster.run_cli("recover", "--accept-loss", "--timeout=60s").stdout
    assert "Recovered: directory shard 0" in output


def check_numbers_after_two_recoveries(start_cluster, recovers_source):
    source = start_cluster(3, **OPTIONS)
    client = source.connect()
    client.put("model/0", b"imported")
    if recovers_source:
        stop_survivor(source)
        client = recover_from_survivor(source)
        client.put("model/0", b"imported after the recovery")
    archive = source.directory / "model.archive"
    source.run_cli("export", "model", archive, "--skip-lost")

    cluster = start_cluster(10, **OPTIONS)
    cluster.run_cli("import", archive)
    wipe_voters_and_recover(cluster, wiped_count=3)
    first_version = cluster.connect().put("model/0", b"first").version
    wipe_voters_and_recover(cluster, wiped_count=5)
    client = cluster.connect()
    second_version = client.put("model/0", b"second").version
    assert read_or_get_error(client, "model/0", version=first_version) != b"second"
    assert second_version > first_version


@pytest.mark.xfail(reason="the skipped range is not reserved")
def test_number_is_not_repeated_after_an_import_from_a_recovered_space(start_cluster):
    check_numbers_after_two_recoveries(start_cluster, recovers_source=True)
