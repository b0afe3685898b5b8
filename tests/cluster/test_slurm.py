"""`rostrum up --slurm` against Slurm's daemons, with their default timeouts.

ROSTRUM_TEST_REBOOT_COUNT (default 2) repeats the reboot test, whose failure was a race.
"""

import os
import time

import pytest

from harness import SOURCE_DIRECTORY, wait_until
from virtual_hosts import MPI_VARIABLES, NODE_OPTIONS

UP_COMMAND = f"rostrum up --slurm --listen ib0 {NODE_OPTIONS}"


def allocate_job(site):
    site.start_slurm(rack_count=3)
    return site.allocate_job()


def start_batch_space(site):
    site.start_slurm(rack_count=3)
    site.submit_job("--nodes=4 --exclusive --no-kill", UP_COMMAND)
    site.put_objects()


def reboot_host(site, crashed_host):
    time.sleep(30)  # Slurm ignores a missing batch script in the first 10 s of a job.
    host = site.reboot_host(crashed_host)
    host.start_daemon("/usr/sbin/slurmd", "-D", "-b")
    return host


def resume_host(site, name):
    """Return whether the host is idle. Slurm rounds boot times, and can see one reboot twice."""
    state = site.login.run("sinfo", "-h", "-n", name, "-o", "%t").stdout.strip()
    if state.startswith("down"):
        site.login.run("scontrol", "update", f"NodeName={name}", "State=RESUME")
    return state == "idle"


def test_slurm_space_leaves_the_allocation_usable_and_survives_a_node(site):
    run_in_job = allocate_job(site)
    assert "4 nodes in 3 racks" in run_in_job(f"rostrum up --slurm {NODE_OPTIONS}").stdout
    assert [node["rack"] for node in site.list_nodes()] == ["rack0", "rack1", "rack2", "rack0"]
    assert site.count_nodes() == [1, 1, 1, 1]
    assert len(run_in_job("srun --immediate=30 --wait=0 hostname").stdout.split()) == 128
    site.login.run(
        "mpicc", "-o", "mpi", SOURCE_DIRECTORY / "tests/cluster/programs/count_mpi_ranks.c"
    )
    mpi_step = run_in_job(f"{MPI_VARIABLES} srun --mpi=pmix --immediate=30 --wait=0 ./mpi")
    assert mpi_step.stdout == "128\n"

    site.hosts[1].run("kill", "-KILL", *site.hosts[1].list_node_pids())
    wait_until(lambda: site.list_nodes()[1]["state"] == "dead")
    assert site.count_nodes() == [1, 0, 1, 1]
    run_in_job("rostrum put a hosts; rostrum up")
    assert site.count_nodes() == [1, 1, 1, 1]
    run_in_job("rostrum down")
    assert site.count_nodes() == [0, 0, 0, 0]
    run_in_job("rostrum up; rostrum get a -o - | cmp hosts; rostrum down --discard")


def test_slurm_failure_names_the_host_and_stops_the_others(site):
    run_in_job = allocate_job(site)
    site.hosts[2].run_script("ip link delete ib0")
    result = run_in_job(f"rostrum up --slurm --listen ib0 {NODE_OPTIONS}", check=False)
    assert result.returncode == 7
    assert "h3: " in result.stderr and "ib0" in result.stderr
    wait_until(lambda: site.count_nodes() == [0, 0, 0, 0])


@pytest.mark.parametrize("repetition", range(int(os.environ.get("ROSTRUM_TEST_REBOOT_COUNT", "2"))))
def test_the_other_nodes_survive_a_silent_crash_and_reboot(site, repetition):
    start_batch_space(site)
    host = site.hosts[1 + repetition % 3]
    site.crash_host(host)
    host = reboot_host(site, host)
    wait_until(lambda: site.login.run("squeue", "-ho", "%D").stdout == "3\n")
    time.sleep(3)  # An srun that aborts kills its tasks within this time.
    assert site.count_nodes() == [int(other is not host) for other in site.hosts]
    site.check_objects()


def test_the_nodes_outlive_the_batch_host_and_flush_when_its_reboot_ends_the_job(site):
    start_batch_space(site)
    site.crash_host(site.hosts[0])
    wait_until(lambda: site.list_nodes()[0]["state"] == "dead")
    site.check_objects()
    reboot_host(site, site.hosts[0])
    wait_until(lambda: site.count_nodes() == [0, 0, 0, 0])
    site.login.run("scancel", "1")
    wait_until(lambda: resume_host(site, "h1"))
    site.allocate_job()("rostrum up")
    site.check_objects()


def test_the_nodes_survive_a_signal_to_every_srun_and_the_end_of_one_step(site):
    start_batch_space(site)
    for host in site.hosts:
        for pid in host.run("pgrep", "--exact", "srun", check=False).stdout.split():
            host.run("kill", pid, check=False)
    step = site.login.run_script("squeue --steps -ho '%i %j' | grep rostrum").stdout.split()[0]
    site.login.run("scancel", step)
    wait_until(lambda: sum(site.count_nodes()) < 4)
    site.check_objects()
    assert sum(site.count_nodes()) == 3


def test_the_nodes_survive_the_warning_signal_of_the_job(site):
    start_batch_space(site)
    site.login.run("scancel", "--signal=USR1", "1")  # As --signal=USR1@N does, to every step.
    site.check_objects()
    assert site.count_nodes() == [1, 1, 1, 1]


def test_the_nodes_flush_at_the_time_limit(site):
    site.start_slurm(rack_count=3)
    up_command = "rostrum up --slurm --ram 256MB --disk 256MB --data-dir data"
    site.submit_job("--nodes=4 --exclusive --no-kill --time=10", up_command)
    site.put_objects(size=10_000_000)
    site.login.run("scontrol", "update", "JobId=1", "EndTime=now+2")
    wait_until(lambda: site.login.run("sinfo", "-ho", "%T").stdout == "idle\n", timeout=120)
    assert "JobState=TIMEOUT" in site.login.run("scontrol", "show", "job", "1").stdout
    assert "Stopped." in site.login.run("rostrum", "down").stdout
    site.allocate_job()("rostrum up")
    site.check_objects()


def test_down_without_the_fast_network_ends_no_other_node(site):
    start_batch_space(site)
    result = site.hosts[0].run_script("ip link set ib0 down; rostrum down", check=False)
    assert (result.returncode, result.stdout) == (7, "")
    assert site.count_nodes() == [0, 1, 1, 1]
    site.check_objects()


def test_a_crashed_host_does_not_end_the_nodes_that_up_restarts(site):
    run_in_job = allocate_job(site)
    run_in_job(UP_COMMAND)
    site.put_objects()
    run_in_job("rostrum down")
    site.crash_host(site.hosts.pop())
    assert "h4 failed to start" in run_in_job("rostrum up --timeout 30", check=False).stderr
    site.check_objects()
    assert site.count_nodes() == [1, 1, 1]


def test_hosts_under_several_leaf_switches_with_dotted_names_get_their_racks(site):
    site.start_slurm(rack_count=3, switch_suffixes=[f"-rail{index}.ib" for index in range(8)])
    assert "4 nodes in 3 racks" in site.allocate_job()(UP_COMMAND).stdout
    expected_racks = [f"rack{index}-rail0.ib" for index in (0, 1, 2, 0)]
    assert [node["rack"] for node in site.list_nodes()] == expected_racks


def test_every_component_of_a_heterogeneous_job_runs_nodes(site):
    site.start_slurm(rack_count=3)
    site.submit_job("--nodes=1 --exclusive : --nodes=3 --exclusive", UP_COMMAND)
    assert site.count_nodes() == [1, 1, 1, 1]


def test_the_task_layout_of_the_job_does_not_apply_to_the_nodes(site):
    allocate_job(site)(f"SLURM_NTASKS_PER_GPU=2 SLURM_NTASKS_PER_TRES=2 {UP_COMMAND}")
    assert site.count_nodes() == [1, 1, 1, 1]
