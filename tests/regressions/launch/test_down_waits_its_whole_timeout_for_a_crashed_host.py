"""If a host crashes while its node saves the logs, `down` waits for ten minutes, and then fails.

Trigger: with --spill-dir on a slow filesystem, one of three hosts crashes between its node's
confirmation and the end of its save. The test shortens the default --timeout of 10 min to 50 s.

Cause: SpaceStopper::WaitForSavedLogs (src/launch/stop_space.cc) takes a process record with a pid
for a node that is still saving, and never probes it. It also tolerates no missing node.
"""

import time

import pytest

from disk_faults import build_slow_disk_library
from diskless_site import NODE_OPTIONS, get_host, put_objects
from harness import wait_until


def check_down(site, does_host_crash):
    library = build_slow_disk_library(site.directory)
    site.login.run("rostrum", "create", "--spill-dir", "spill")
    for host in site.hosts[:3]:
        variables = f"LD_PRELOAD={library} SPILL_WRITE_RATE=0.1" if host.name == "h3" else ""
        host.run_script(f"{variables} rostrum node --detach --data-dir /run/data {NODE_OPTIONS}")
    site.login.run("rostrum", "init", "--expect-nodes=3")
    put_objects(site, 2)

    start_time = time.monotonic()
    site.login.start_daemon("sh", "-c", "rostrum down --timeout 50 2> errors.txt; touch ended")
    wait_until(lambda: list(site.directory.glob("spill/h3.*/saving-*")))
    if does_host_crash:
        site.crash_host(get_host(site, "h3"))
    wait_until((site.directory / "ended").exists, timeout=70)
    duration = time.monotonic() - start_time
    assert duration < 40, (
        f"`down` took {duration:.0f} s: {(site.directory / 'errors.txt').read_text()}"
    )


@pytest.mark.xfail(strict=False)
def test_down_does_not_wait_for_a_crashed_host(site):
    check_down(site, does_host_crash=True)
