"""A checkpoint of the old space keeps the files that a running restore needs."""

from concurrent.futures import ThreadPoolExecutor

from local_space import LocalSpace

NAMES = [f"field/{index}" for index in range(10)]


def put_objects(client, value):
    for name in NAMES:
        client.put(name, bytes([value]) * 1_000_000)


def check_restore(start_cluster, has_concurrent_checkpoint):
    cluster = start_cluster(3)
    client = cluster.connect()
    client.create_stream("field", keep_last=1)
    put_objects(client, 1)
    cluster.run_cli("checkpoint", path := cluster.directory / "checkpoint")
    put_objects(client, 2)
    options = {"ram": "64MB", "disk": "256MB", "allow_any_filesystem": True}
    with LocalSpace(cluster.directory / "restored", **options) as space:
        with ThreadPoolExecutor(1) as pool:
            future = pool.submit(space.start, "--restore", path, node_count=3, check=False)
            while not (space.find_processes() or future.done()):
                pass
            if has_concurrent_checkpoint:
                cluster.run_cli("checkpoint", path, check=False)
        assert future.result().returncode == 0, future.result().stderr
        restored_client = space.connect()
        assert {restored_client.get(name).data[0] for name in NAMES} in ({1}, {2})


def test_restore_succeeds_beside_a_checkpoint(start_cluster):
    check_restore(start_cluster, has_concurrent_checkpoint=True)
