"""`rostrum up --hostfile` against sshd, and `rostrum up --slurm` against Slurm."""

import json

import pytest

from harness import SOURCE_DIRECTORY, wait_until
from virtual_hosts import SUBNETS, VirtualSite, can_create_hosts

pytestmark = pytest.mark.skipif(not can_create_hosts(), reason="needs root, to create namespaces")

SIZES = "--ram 16MB --disk 64MB --data-dir data"
# The virtual hosts share a few cores, /tmp and /dev/shm. Each has its own /run.
MPI_VARIABLES = (
    "OMPI_MCA_mpi_yield_when_idle=1 TMPDIR=/run "
    "OMPI_MCA_pml=ob1 OMPI_MCA_btl=self,tcp OMPI_MCA_btl_tcp_if_include=ib0"
)


@pytest.fixture
def site(disk_directory):
    site = VirtualSite(disk_directory, host_count=4)
    yield site
    for path in [*disk_directory.glob("*.out"), *disk_directory.rglob("*.log")]:
        print(f"== {path}\n{path.read_text()[-2000:]}")  # pytest shows this after a failure.
    site.close()


def count_nodes(site):
    return [len(host.list_node_pids()) for host in site.hosts]


def list_nodes(site):
    status = json.loads(site.login.run("rostrum", "status", "--json").stdout)
    return sorted(status["nodes"], key=lambda node: node["name"])


def start_with_hostfile(site, ssh_command, text, *arguments, check=True):
    (site.directory / "hostfile").write_text(text)
    options = ["--hostfile", "hostfile", "--ssh", ssh_command, *arguments]
    return site.login.run("rostrum", "up", "--ram=16MB", *options, check=check)


def allocate_job(site):
    """Return a function that runs a script in a new allocation of every CPU."""
    site.start_slurm(rack_count=3)
    site.login.run("salloc", "--no-shell", "--no-kill", "--nodes=4", "--ntasks-per-node=32")
    variables = "export SLURM_JOB_ID=1 SLURM_NTASKS=128 SLURM_NTASKS_PER_NODE=32\n"
    return lambda script, **options: site.login.run_script(variables + script, **options)


def test_hostfile_space_uses_the_chosen_network_and_resumes(site):
    hostfile = "# rack A\r\nh1 a\r\nh2\ta\r\n\r\nh3 b slots=32\r\nh4 c\r\nh1 a"
    data_directory = "it's $(data)"
    start_with_hostfile(
        site, site.start_ssh(), hostfile, "--listen=ib0", "--data-dir", data_directory
    )
    nodes = list_nodes(site)
    assert [(node["host"], node["rack"]) for node in nodes] == [
        ("h1", "a"),
        ("h2", "a"),
        ("h3", "b"),
        ("h4", "c"),
    ]
    assert all(node["address"].startswith(SUBNETS["ib0"]) for node in nodes)
    assert len(list((site.directory / data_directory).iterdir())) == 4

    site.login.run_script("ip link set eth0 down; head -c 3000000 /dev/urandom > input")
    site.hosts[0].run_script("rostrum put a input")
    site.login.run_script("rostrum get a -o - | cmp input; rostrum down; ip link set eth0 up")
    wait_until(lambda: count_nodes(site) == [0, 0, 0, 0])
    site.login.run_script("rostrum up; rostrum up; rostrum get a -o - | cmp input")
    assert count_nodes(site) == [1, 1, 1, 1]
    assert site.login.run_script("rostrum down --discard").stderr == ""
    assert list((site.directory / data_directory).iterdir()) == []


def test_hostfile_failure_names_the_hosts_and_stops_the_others(site):
    ssh_command = site.start_ssh()
    site.hosts[1].run_script("ip link delete ib0")
    result = start_with_hostfile(
        site,
        ssh_command,
        "h1\nh2\nh3\nlogin",
        f"--listen={SUBNETS['ib0']}.0/24",
        "--data-dir=data",
        check=False,
    )
    assert result.returncode == 7
    for expected in ("h2, login failed to start", "eth0", "Connection refused"):
        assert expected in result.stderr
    assert count_nodes(site) == [0, 0, 0, 0]


def test_slurm_space_leaves_the_allocation_usable_and_survives_a_node(site):
    run_in_job = allocate_job(site)
    assert "4 nodes in 3 racks" in run_in_job(f"rostrum up --slurm {SIZES}").stdout
    assert [node["rack"] for node in list_nodes(site)] == ["rack0", "rack1", "rack2", "rack0"]
    assert count_nodes(site) == [1, 1, 1, 1]
    assert len(run_in_job("srun --immediate=30 --wait=0 hostname").stdout.split()) == 128
    site.login.run(
        "mpicc", "-o", "mpi", SOURCE_DIRECTORY / "tests/cluster/programs/count_mpi_ranks.c"
    )
    mpi_step = run_in_job(f"{MPI_VARIABLES} srun --mpi=pmix --immediate=30 --wait=0 ./mpi")
    assert mpi_step.stdout == "128\n"

    site.hosts[1].run("kill", "-KILL", *site.hosts[1].list_node_pids())
    wait_until(lambda: list_nodes(site)[1]["state"] == "dead")
    assert count_nodes(site) == [1, 0, 1, 1]
    run_in_job("rostrum put a hosts; rostrum up")
    assert count_nodes(site) == [1, 1, 1, 1]
    run_in_job("rostrum down")
    assert count_nodes(site) == [0, 0, 0, 0]
    run_in_job("rostrum up; rostrum get a -o - | cmp hosts; rostrum down --discard")


def test_slurm_failure_names_the_host_and_stops_the_others(site):
    run_in_job = allocate_job(site)
    site.hosts[2].run_script("ip link delete ib0")
    result = run_in_job(f"rostrum up --slurm --listen ib0 {SIZES}", check=False)
    assert result.returncode == 7
    assert "h3: " in result.stderr and "ib0" in result.stderr
    wait_until(lambda: count_nodes(site) == [0, 0, 0, 0])


def test_batch_script_resumes_after_a_host_failure(site):
    site.start_slurm(rack_count=3)
    # In the first attempt, only rank 0 reaches step 3.
    (site.directory / "stage.sh").write_text("""
        put() { echo $START_STEP | rostrum put snapshot/$SLURM_PROCID - --step $1; }
        put $((START_STEP + 1)); put $((START_STEP + 2))
        if ((START_STEP == 0)); then
          if ((SLURM_PROCID == 0)); then put 3; fi
          touch waiting-$SLURM_PROCID; sleep infinity
        fi
        until [ "$(rostrum find-complete-step 'snapshot/*' --name-count 4)" = 4 ]; do sleep 1; done
        rostrum get snapshot/$SLURM_PROCID --step 3 -o result-$SLURM_PROCID""")
    script = SOURCE_DIRECTORY / "examples/slurm/campaign.sbatch"
    site.login.run_script(
        f"UP_OPTIONS='{SIZES}' SLURM_WAIT=0 sbatch --nodes=4 {script} 4 bash -e stage.sh"
    )
    wait_until(lambda: len(list(site.directory.glob("waiting-*"))) == 4)
    site.hosts.pop().power_off()
    site.login.run("scontrol", "update", "NodeName=h4", "State=DOWN", "Reason=test")
    output = site.directory / "slurm-1.out"
    wait_until(lambda: "Stopped." in output.read_text(), timeout=180)
    assert [path.read_text() for path in site.directory.glob("result-*")] == ["2\n"] * 4
