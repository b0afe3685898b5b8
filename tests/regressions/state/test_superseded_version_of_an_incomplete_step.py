"""`complete_steps` judges the step of a superseded version whose repeat has retired."""

import pytest


@pytest.mark.parametrize(("name_count", "expected_kind"), [(1, "incomplete"), (2, "data")])
def test_superseded_version_follows_its_step(shared_cluster, stream, name_count, expected_kind):
    client = shared_cluster.connect()
    client.put(f"{stream}/0", b"first", step=1)
    for rank in range(name_count):
        name = f"{stream}/{rank}"
        client.retire(name, client.put(name, b"repeat", step=1).version)
    for rank in range(2):
        client.put(f"{stream}/{rank}", b"state", step=2)
    assert client.begin_run(stream, name_count=2).step == 2
    with client.subscribe(f"{stream}/0", complete_steps=True) as subscription:
        event = subscription.poll(60)
    assert (event.version, event.kind) == (1, expected_kind)
