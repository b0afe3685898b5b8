"""After a crash, one `up` that misses the data directories destroys the whole space.

Trigger: the space has --spill-dir, and --data-dir on local disks. All nodes crash. The next `up`
gets other hosts, as a requeued job does, or has a mistyped --data-dir. It fails with "start the
nodes with their data directories ... or stop them with `rostrum down`". The operator does both.

Cause: SavedLogs::Save (src/node/saved_logs.cc) saves the empty logs of the failed start as the
current archive. SavedLogs::Restore then prefers that archive, and ReplaceLocalLogs deletes the only
real logs from --data-dir, although the archive has no entry. `recover` finds no log.
"""

import time

import pytest

from diskless_site import kill_nodes, list_read_errors, put_objects, start_space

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
    time.sleep(1)  # A voter records a commit within 200 ms.
    kill_nodes(site, *HOSTS)
    return ssh_command


def fail_to_start(site, ssh_command, hosts, data_directory):
    options = f"--data-dir {data_directory} --timeout 20"
    assert start_space(site, ssh_command, hosts, options, check=False).returncode != 0
    site.login.run("rostrum", "down", check=False)
    assert not any(site.count_nodes())


def resume_and_check(site, ssh_command):
    result = start_space(site, ssh_command, HOSTS, "--data-dir local/data --timeout 20", False)
    if result.returncode != 0:
        result = site.login.run("rostrum", "recover", "--accept-loss", "--timeout=30", check=False)
    assert result.returncode == 0, (
        f"no disk has failed, but neither `up` nor `recover` opens the space: {result.stderr}"
    )
    assert list_read_errors(site, OBJECT_COUNT) == []


@pytest.mark.xfail(strict=False)
@pytest.mark.parametrize(
    ("hosts", "data_directory"),
    [(["h4", "h5", "h6"], "local/data"), (HOSTS, "local/dta")],
    ids=["other_hosts", "mistyped_data_directory"],
)
def test_durable_versions_survive_a_failed_up(site, hosts, data_directory):
    ssh_command = start_and_crash_space(site, "--spill-dir spill")
    fail_to_start(site, ssh_command, hosts, data_directory)
    resume_and_check(site, ssh_command)
