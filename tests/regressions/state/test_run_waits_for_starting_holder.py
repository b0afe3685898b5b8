"""After a resume, `rostrum run` waits for the holder of a version that was lost before the stop."""

import threading

from run_steps import run_stage


def test_run_waits_for_starting_holder(start_cluster):
    cluster = start_cluster(3, shards=2, failure_timeout="2s")
    first, second, holder = cluster.nodes
    client = first.connect()
    client.create_stream("state", tolerated_failures=0)
    run = client.begin_run("state", name_count=1)
    client.put("state/0", bytes(100_000), step=1, run=run.id)
    holder.connect().put("state/0", bytes(100_000), step=2, run=run.id)
    holder.terminate()
    arguments = ["ls", "state/*", "--versions", "--state", "lost"]
    cluster.wait_until(lambda: "state/0" in cluster.run_cli(*arguments).stdout)
    cluster.run_cli("down", check=False)
    first.wait_for_exit()
    second.wait_for_exit()
    holder.start(wait=False)
    holder.freeze()
    timer = threading.Timer(15, holder.resume)
    timer.start()
    first.start(wait=False)
    second.start()
    options = ["--stream=state", "--name-count=1", "--timeout=60s", f"--node={second.name}"]
    step = run_stage(cluster, *options, "--", "printenv", "ROSTRUM_START_STEP").stdout
    timer.join()
    assert step == "2\n"
