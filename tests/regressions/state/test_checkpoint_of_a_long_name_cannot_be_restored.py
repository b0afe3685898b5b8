"""A checkpoint succeeds, but cannot be restored, if one name has 2.8 million versions.

Trigger: a stage puts each output to one name with `sequence=event.sequence`, and they are retained.
`checkpoint` exits with 0, and replaces the previous checkpoint. `up --restore` puts all objects and
then fails: "request session.RestoreNames has ... bytes; the limit is 67108864". The test derives
its sequences from one event's, instead of consuming that many inputs. Each test takes four minutes.

Cause: DescribeName (src/directory/state/name_state.cc) encodes about 26 bytes for each live version
in one NameHistory, which the restore sends as one RestoreNameRequest.
"""

import pytest

from local_space import LocalSpace

VERSION_COUNT = 2_800_000
OPTIONS = {"ram": "1GB", "disk": "1GB", "max_copies": 8_000_000, "tolerated_failures": 0}

pytestmark = pytest.mark.tmpfs


def check_checkpoint_restores(start_cluster, name_count):
    cluster = start_cluster(1, shards=1, **OPTIONS)
    client = cluster.connect()
    client.put("input/0", b"x")
    with client.subscribe("input/*", group="reduction") as subscription:
        sequence = subscription.poll(30).sequence
    for number in range(1, VERSION_COUNT + 1):
        name = f"output/{number % name_count}"
        client.put_async(name, b"x", sequence=sequence._replace(number=number))
    client.flush()
    cluster.run_cli("checkpoint", path := cluster.directory / "checkpoint")
    cluster.nodes[0].kill()
    with LocalSpace(cluster.directory / "restored", allow_any_filesystem=True, **OPTIONS) as space:
        result = space.start("--restore", path, node_count=1, check=False, timeout=600)
        assert result.returncode == 0, result.stderr
        assert space.connect().stat("output/0").version == VERSION_COUNT // name_count


@pytest.mark.xfail(strict=False)
def test_checkpoint_of_one_long_name_restores(start_cluster):
    check_checkpoint_restores(start_cluster, name_count=1)
