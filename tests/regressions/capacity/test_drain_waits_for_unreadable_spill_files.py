"""A drain does not remove a node whose unreadable spill file has the only replica of a version."""

from disk_faults import start_with_disk_faults


def test_drain_waits_until_the_file_is_readable(create_cluster):
    cluster = start_with_disk_faults(create_cluster(4, failure_timeout="1s"))
    client = cluster.connect("n0")
    client.create_stream("single", tolerated_failures=0, durability="disk")
    (holder,) = cluster.get_holders(client.put("single/0", b"only replica"))
    holder.terminate()
    holder.fault_file.write_text("read_error 0")
    holder.start()
    cluster.wait_for_complete_status(lambda status: status["versions"]["lost"] == 1)

    arguments = ["drain", holder.name, "--allow-capacity-loss"]
    result = cluster.run_cli(*arguments, "--timeout=12", check=False)
    assert result.returncode != 0 and "still draining" in result.stderr

    holder.fault_file.unlink()
    cluster.run_cli(*arguments)
    holder.wait_for_exit()
    assert (
        cluster.connect("n1" if holder.name == "n0" else "n0").get("single/0").data
        == b"only replica"
    )
