"""The standby exits with the code of a stage that ends while the space is silent."""

import contextlib

from harness import wait_until
from virtual_hosts import start_space_on_hosts

STAGE = """echo $ROSTRUM_RUN >> runs; [ $ROSTRUM_RUN = field:1 ] || exit 0
for rank in 0 1; do rostrum put field/$rank hosts --step 1; done
rostrum put field/0 hosts --step 2; touch has-put
until [ -e finish ]; do sleep 0.02; done
"""
SUPERVISOR = "rostrum run --stream field --name-count 2 -- sh stage.sh; echo $? > exit-$(hostname)"


def signal_nodes(site, signal_name):
    for host in site.hosts:
        host.run("kill", f"-{signal_name}", *host.list_node_pids())


def check_stage_runs_once(site, pauses_space):
    start_space_on_hosts(site)
    (site.directory / "stage.sh").write_text(STAGE)
    active_host, standby_host = site.hosts[:2]
    active_host.start_daemon("sh", "-c", SUPERVISOR)
    wait_until((site.directory / "has-put").exists)
    standby_host.start_daemon("sh", "-c", SUPERVISOR)
    wait_until(lambda: "standby" in (site.directory / f"{standby_host.name}.log").read_text())

    if pauses_space:
        signal_nodes(site, "STOP")
    (site.directory / "finish").touch()
    with contextlib.suppress(AssertionError):  # The active instance may wait for the space.
        wait_until((site.directory / f"exit-{active_host.name}").exists, timeout=30)
    signal_nodes(site, "CONT")
    wait_until(lambda: len(list(site.directory.glob("exit-*"))) == 2)
    result = site.login.run_script("rostrum get field/0 --step 2 -o /dev/null", check=False)
    assert ((site.directory / "runs").read_text().split(), result.returncode) == (["field:1"], 0)


def test_the_standby_exits_after_a_pause_of_the_space(site):
    check_stage_runs_once(site, pauses_space=True)
