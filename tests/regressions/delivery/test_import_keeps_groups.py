"""An import removes no consumer group of its target."""

from versions import read_or_get_error


def test_import_keeps_an_added_group(start_cluster, disk_directory):
    source, target = start_cluster(3), start_cluster(3)
    archive = disk_directory / "frame.archive"
    client = source.connect()
    client.create_stream("frame", until_consumed=["analysis"])
    client.put("frame/0", b"imported")
    source.run_cli("export", "frame", archive)

    client = target.connect()
    client.create_stream("frame", until_consumed=["analysis"])
    client.update_stream("frame", add_groups=["archive"])
    target.run_cli("import", archive, check=False)  # A refusal is allowed.
    version = client.put("frame/0", b"new").version
    client.ack("frame/0", version, "analysis")
    groups = client.get_stream("frame").until_consumed
    assert read_or_get_error(client, "frame/0", version=version) == b"new", groups
