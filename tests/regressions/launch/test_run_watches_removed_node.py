"""`node-remove` does not hide a node's death from `rostrum run`."""

import signal

from background import start_supervisor
from harness import wait_until

# Run 1 hangs like an MPI job that has lost a host. Run 2 lasts for several checks of its writers.
SCRIPT = """if [ $ROSTRUM_RUN = field:1 ]; then
    echo | rostrum put field/0 - --node n4 --step 1; touch has-put; exec sleep 100
fi; sleep 2"""


def test_death_of_a_removed_node_ends_one_run(start_cluster):
    cluster = start_cluster(5)
    with start_supervisor(cluster, "bash", "-ec", SCRIPT, options=["--attempts=2"]) as supervisor:
        wait_until((cluster.directory / "has-put").exists)
        supervisor.send_signal(signal.SIGSTOP)  # It stands for the time between two polls.
        cluster.get_node("n4").kill()
        wait_until(lambda: cluster.run_cli("node-remove", "n4", check=False).returncode == 0)
        supervisor.send_signal(signal.SIGCONT)
        assert supervisor.wait(40) == 0
