"""The standby of `rostrum run` takes over a run whose id a recovery has made skip."""

import shutil
import time
from pathlib import Path

from background import start_supervisor
from harness import wait_until

SCRIPT = """echo | rostrum put field/0 - --node n1 --step $((${ROSTRUM_START_STEP:-0} + 1))
    echo $$ > command; echo $PPID >> owners; exec sleep 100"""


def test_standby_takes_over_after_a_recovery(start_cluster):
    cluster = start_cluster(3, shards=2, failure_timeout="2s")
    cluster.connect().create_stream("field", keep_steps=2, durability="disk")
    owners_path = cluster.directory / "owners"
    owners_path.touch()

    def list_owner_pids():
        return [int(pid) for pid in owners_path.read_text().split()]

    with (
        start_supervisor(cluster, "bash", "-ec", SCRIPT) as first,
        start_supervisor(cluster, "bash", "-ec", SCRIPT) as second,
    ):
        wait_until(list_owner_pids)
        time.sleep(2)  # A voter records a commit within 200 ms.
        run_count = len(list_owner_pids())
        command_path = Path("/proc", (cluster.directory / "command").read_text().strip())
        for node in cluster.nodes[1:]:
            node.kill()
            shutil.rmtree(next(node.data_directory.rglob("raft")))
        cluster.run_cli("recover", "--accept-loss")
        # The run would rightly continue if its nodes returned before the supervisor saw them dead.
        wait_until(lambda: not command_path.exists())
        for node in cluster.nodes[1:]:
            node.start()
        wait_until(lambda: len(list_owner_pids()) > run_count)
        time.sleep(1)  # The standby sees a heartbeat of that run.
        owner, standby = (first, second) if list_owner_pids()[-1] == first.pid else (second, first)
        assert list_owner_pids()[-1] == owner.pid
        owner.kill()
        wait_until(lambda: list_owner_pids()[-1] == standby.pid, 30, "the standby to take over")
