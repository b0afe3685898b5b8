"""After a crash, an `up` that misses the data directories costs neither data nor a recovery."""

import pytest

from diskless_site import kill_nodes, list_read_errors, put_objects, start_space
from harness import wait_until

pytestmark = pytest.mark.parametrize("site", [6], indirect=True)

HOSTS = ["h1", "h2", "h3"]
OBJECT_COUNT = 20


def start_and_crash_space(site, options):
    """Return the ssh command. The directory `local` is a separate disk on each host."""
    ssh_command = site.start_ssh()
    for host in site.hosts:
        host.run_script(f"mkdir -p disk-{host.name} local; mount --bind disk-{host.name} local")
    start_space(site, ssh_command, HOSTS, f"--data-dir local/data {options}")
    site.login.run("rostrum", "stream", "create", "data", "--durability=disk")
    put_objects(site, OBJECT_COUNT)
    kill_nodes(site, *HOSTS)
    return ssh_command


def count_starts(site, node_name):
    return (site.directory / f"space/logs/{node_name}.log").read_text().count("listening on")


def fail_to_start(site, ssh_command, hosts, data_directory):
    options = f"--data-dir {data_directory} --timeout 6"
    assert start_space(site, ssh_command, hosts, options, check=False).returncode != 0
    # A node that is still starting would outlast `down`.
    wait_until(lambda: sum(count_starts(site, name) == 2 for name in HOSTS) == len(HOSTS))
    site.login.run("rostrum", "down", check=False)
    wait_until(lambda: not any(site.count_nodes()))


def resume_and_check(site, ssh_command):
    start_space(site, ssh_command, HOSTS, "--data-dir local/data")
    assert list_read_errors(site, OBJECT_COUNT) == []


@pytest.mark.parametrize(
    ("hosts", "data_directory"),
    [(["h4", "h5", "h6"], "local/data"), (HOSTS, "local/dta")],
    ids=["other_hosts", "mistyped_data_directory"],
)
def test_durable_versions_survive_a_failed_up(site, hosts, data_directory):
    ssh_command = start_and_crash_space(site, "--spill-dir spill")
    fail_to_start(site, ssh_command, hosts, data_directory)
    resume_and_check(site, ssh_command)
