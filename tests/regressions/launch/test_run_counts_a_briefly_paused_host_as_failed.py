"""`rostrum run` keeps the host of a node that is only suspect at a restart."""

import pytest

from harness import wait_until
from virtual_hosts import NODE_OPTIONS

STAGE_SCRIPT = """
if [ ! -e started ]; then
  touch started
  until [ -e fail ]; do sleep 0.05; done
  exit 1
fi
srun --ntasks="$ROSTRUM_NAME_COUNT" --cpus-per-task=32 hostname
"""


def check_restart(site, name_count):
    site.start_slurm(rack_count=3)
    run_in_job = site.allocate_job()
    run_in_job(f"rostrum up --slurm {NODE_OPTIONS}")
    (site.directory / "stage.sh").write_text(STAGE_SCRIPT)
    run_in_job(f"""unset SLURM_NTASKS SLURM_NTASKS_PER_NODE; export SLURM_WAIT=0
        (rostrum run --stream a --name-count {name_count} -- sh stage.sh || true; touch ended) \\
          > hosts.txt 2> errors.txt &""")
    wait_until((site.directory / "started").exists)

    status = site.login.run("rostrum", "status").stdout
    host = next(host for host in site.hosts if f"controller on {host.name}" not in status)
    (pid,) = host.list_node_pids()
    host.run_script(f"kill -STOP {pid}; sleep 1; touch fail; sleep 2; kill -CONT {pid}")

    wait_until((site.directory / "ended").exists)
    logs = "".join(path.read_text() for path in site.directory.glob("space/logs/*.log"))
    if name_count == "auto" and "dead" in logs:
        pytest.skip("the machine has extended the pause beyond failure_timeout")
    assert sorted((site.directory / "hosts.txt").read_text().split()) == ["h1", "h2", "h3", "h4"], (
        "no node has died, but the stage has not resumed on all hosts:\n"
        + (site.directory / "errors.txt").read_text()
    )


@pytest.mark.parametrize("name_count", ["4", "auto"])
def test_stage_resumes_on_every_host_that_has_not_failed(site, name_count):
    check_restart(site, name_count)
