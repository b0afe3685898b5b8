"""`down` does not wait for a host that has crashed while its node saved the logs."""

from disk_faults import build_slow_disk_library
from diskless_site import NODE_OPTIONS, get_host, put_objects
from harness import wait_until


def test_down_does_not_wait_for_a_crashed_host(site):
    library = build_slow_disk_library(site.directory)
    site.login.run("rostrum", "create", "--spill-dir", "spill")
    for host in site.hosts[:3]:
        variables = f"LD_PRELOAD={library} SPILL_WRITE_RATE=0.1" if host.name == "h3" else ""
        host.run_script(f"{variables} rostrum node --detach --data-dir /run/data {NODE_OPTIONS}")
    site.login.run("rostrum", "init", "--expect-nodes=3")
    put_objects(site, 2)

    site.login.start_daemon("sh", "-c", "rostrum down 2> errors.txt; echo $? > code; touch ended")
    wait_until(lambda: list(site.directory.glob("spill/h3.*/saving-*[02468]")))  # The last save.
    site.crash_host(get_host(site, "h3"))
    wait_until((site.directory / "ended").exists, timeout=70)
    errors = (site.directory / "errors.txt").read_text()
    assert (site.directory / "code").read_text() == "0\n", errors
    assert "h3" in errors
