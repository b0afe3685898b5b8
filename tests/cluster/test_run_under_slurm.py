"""examples/slurm/campaign.sbatch through the silent crash of a host, which Slurm does not notice.

With `pytest -s`, each test prints its restart time. `--repeat=COUNT` repeats the tests.
"""

import sys
import time

import pytest

from harness import SOURCE_DIRECTORY, wait_until
from virtual_hosts import MPI_VARIABLES, NODE_OPTIONS

SCRIPT = SOURCE_DIRECTORY / "examples/slurm/campaign.sbatch"
RANK_PROGRAM = SOURCE_DIRECTORY / "tests/cluster/programs/stage_rank.py"
MPIRUN = "mpirun --allow-run-as-root --map-by node --bind-to none"
LAUNCHERS = {"srun": 'srun --ntasks="$1" --kill-on-bad-exit', "mpirun": f'{MPIRUN} -n "$1"'}


def has_process(host, pattern):
    return host.run("pgrep", "--full", pattern, check=False).returncode == 0


def wait_for_first_run(site):
    wait_until(lambda: len(list(site.directory.glob("waiting-*"))) == 4)


def start_campaign(site, launcher):
    site.start_slurm(rack_count=3)
    script = SCRIPT.read_text()
    assert LAUNCHERS["srun"] in script
    (site.directory / "job.sh").write_text(script.replace(LAUNCHERS["srun"], LAUNCHERS[launcher]))
    site.login.run_script(
        f"{MPI_VARIABLES} UP_OPTIONS='{NODE_OPTIONS}' SLURM_WAIT=0 "
        f"sbatch --nodes=4 job.sh 4 python {RANK_PROGRAM}"
    )
    wait_for_first_run(site)


def check_results(site):
    def read_results():
        return [path.read_text() for path in site.directory.glob("result-*")]

    wait_until(lambda: len(read_results()) == 4 and all(read_results()))
    assert read_results() == ["1122"] * 4
    wait_until(lambda: not any(has_process(host, "^[^ ]*python[^ ]* ") for host in site.hosts))


@pytest.mark.parametrize("role", ["rank", "supervisor"])
@pytest.mark.parametrize("launcher", LAUNCHERS)
def test_the_stage_resumes_after_a_silent_crash(site, launcher, role):
    start_campaign(site, launcher)
    host = site.hosts[-1]
    if role == "supervisor":
        (host,) = [
            host for host in site.hosts if has_process(host, "^[^ ]*srun --job-name=run-|^mpirun")
        ]
    crash_time = time.time()
    site.crash_host(host)
    site.hosts.remove(host)
    check_results(site)
    assert site.login.run("scontrol", "show", "node", host.name).stdout.count("DOWN") == 0
    put_times = [float(path.read_text()) for path in site.directory.glob("put-time-2-*")]
    print(f"restart time, {launcher} {role} on {host.name}: {min(put_times) - crash_time:.1f} s")
    if host.name != "h1":
        wait_until(lambda: "Stopped." in (site.directory / "slurm-1.out").read_text())


@pytest.mark.parametrize(
    "command",
    [
        "srun -n4 hostname",
        "sh -c 'srun -n4 hostname'",
        "sh -c 'srun -n4 --nodelist=$ROSTRUM_HOSTFILE hostname'",
    ],
)
def test_srun_avoids_a_crashed_host_and_one_that_the_job_lost_earlier(site, command):
    site.start_slurm(rack_count=3)
    run_in_job = site.allocate_job()
    site.login.run("scontrol", "update", "NodeName=h1", "State=DOWN", "Reason=test")
    variables = "SLURM_JOB_NODELIST='h[1-4]' SLURM_JOB_NUM_NODES=4 SLURM_WAIT=0"
    run_in_job(f"{variables} rostrum up --slurm {NODE_OPTIONS}")
    site.crash_host(site.hosts[1])
    result = run_in_job(f"{variables} rostrum run --stream a --name-count 4 -- {command}")
    assert set(result.stdout.split()) == {"h3", "h4"}


def test_automatic_name_count_follows_the_hosts_that_remain(site):
    site.start_slurm(rack_count=3)
    run_in_job = site.allocate_job()
    run_in_job(f"rostrum up --slurm {NODE_OPTIONS}")
    command = (
        "SLURM_NTASKS=4 rostrum run --stream a --name-count auto --ranks-per-host 2 -- "
        "srun --overcommit sh -c 'echo $(hostname):$ROSTRUM_NAME_COUNT'"
    )
    hosts = [host.name for host in site.hosts]
    assert sorted(run_in_job(command).stdout.split()) == sorted(f"{host}:8" for host in 2 * hosts)
    hosts.remove(site.hosts[1].name)
    site.crash_host(site.hosts[1])
    assert sorted(run_in_job(command).stdout.split()) == sorted(f"{host}:6" for host in 2 * hosts)


def test_mpirun_over_ssh_resumes_on_the_hosts_of_the_hostfile(site):
    ssh_command = site.start_ssh()
    site.login.run_script(f"""printf 'h%s\\n' 1 2 3 4 > hostfile
        rostrum up --hostfile hostfile --ssh '{ssh_command}' {NODE_OPTIONS}""")
    (site.directory / "stage.sh").write_text(
        f"{MPI_VARIABLES} {MPIRUN} --mca plm_rsh_agent '{ssh_command}' -n 4 --oversubscribe "
        "--hostfile $ROSTRUM_HOSTFILE -x ROSTRUM_SPACE -x ROSTRUM_RUN -x ROSTRUM_START_STEP "
        f"-x PYTHONPATH {sys.executable} {RANK_PROGRAM}"
    )
    site.login.start_daemon(
        "rostrum", "run", "--stream=snapshot", "--name-count=4", "sh", "stage.sh"
    )
    wait_for_first_run(site)
    site.crash_host(site.hosts.pop())
    check_results(site)
