"""`rostrum run` restarts a stage after the crash of a host whose rank only reads."""

import contextlib
import sys

from harness import wait_until
from virtual_hosts import MPI_VARIABLES, NODE_OPTIONS

HOST_COUNT = 4
RANK_PROGRAM = """
import os, signal, sys
from pathlib import Path

import rostrum

rank = int(os.environ["OMPI_COMM_WORLD_RANK"])
client = rostrum.connect()
step = int(os.environ.get("ROSTRUM_START_STEP", 0)) + 1
if rank < int(os.environ["ROSTRUM_NAME_COUNT"]):
    client.put(f"model/{rank}", b"weights", step=step)
client.get("model/0", step=step, wait=True)
Path(f"running-{os.environ['ROSTRUM_RUN']}-{rank}").write_text(os.uname().nodename)
signal.pause()  # Stands for a collective with a rank that has crashed.
"""


def is_restarted_after_crash(site, name_count):
    ssh_command = site.start_ssh()
    site.login.run_script(f"""printf 'h%s\\n' 1 2 3 4 > hostfile
        rostrum up --hostfile hostfile --ssh '{ssh_command}' {NODE_OPTIONS}""")
    (site.directory / "rank.py").write_text(RANK_PROGRAM)
    (site.directory / "stage.sh").write_text(
        f"{MPI_VARIABLES} mpirun --allow-run-as-root --map-by node --bind-to none "
        f"--mca plm_rsh_agent '{ssh_command}' -n {HOST_COUNT} --oversubscribe "
        "--hostfile $ROSTRUM_HOSTFILE -x ROSTRUM_SPACE -x ROSTRUM_RUN -x ROSTRUM_START_STEP "
        f"-x ROSTRUM_NAME_COUNT -x PYTHONPATH {sys.executable} rank.py"
    )
    options = ["--stream=model", f"--name-count={name_count}"]
    site.login.start_daemon("rostrum", "run", *options, "sh", "stage.sh")

    def has_all_ranks(run_id):
        paths = site.directory.glob(f"running-model:{run_id}-*")
        return sum(bool(path.read_text()) for path in paths) == HOST_COUNT

    wait_until(lambda: has_all_ranks(1))
    host_name = (site.directory / f"running-model:1-{HOST_COUNT - 1}").read_text()
    host = next(host for host in site.hosts if host.name == host_name)
    site.crash_host(host)
    site.hosts.remove(host)
    with contextlib.suppress(AssertionError):
        wait_until(lambda: has_all_ranks(2), timeout=50)
    return has_all_ranks(2)


def test_stage_restarts_after_the_crash_of_a_reading_rank(site):
    assert is_restarted_after_crash(site, name_count=1), (
        "a host with a node and a rank of the stage has been dead for 50 s, but run 1 continues"
    )
