"""The old process of a host that was cut off leaves the spill files of the node's new process.

The deletion of the lock file stands in for the expiry of an NFS client's locks.
"""

import time

from diskless_site import NODE_OPTIONS, get_host, get_status, start_space
from harness import wait_until

PUT_PROGRAM = """
import rostrum, sys
client = rostrum.connect()
for index in range(int(sys.argv[2])):
    client.put(f"{sys.argv[1]}/{index}", bytes(2_000_000))
"""
CHECK_PROGRAM = """
import rostrum
client = rostrum.connect()
for index in range(20):
    try:
        client.get(f"single/{index}", version=1)
    except rostrum.LostError:
        print(index)
"""


def check_versions_of_the_new_process(site, does_host_return):
    start_space(site, site.start_ssh(), ["h1", "h2", "h3"])
    old_host, new_host = get_host(site, "h3"), get_host(site, "h4")
    old_host.run("python", "-c", PUT_PROGRAM, "early", 6)  # These stay in RAM.
    site.set_link_state(old_host, "down")
    wait_until(lambda: "1 dead" in site.login.run("rostrum", "status", check=False).stdout)
    (lock_path,) = site.directory.glob("spill/h3.*.lock")
    lock_path.unlink()
    new_host.run_script(f"rostrum node --detach --name h3 --data-dir /run/data {NODE_OPTIONS}")
    wait_until(lambda: get_status(site)["survivable_failures"] == 1)
    site.login.run("rostrum", "stream", "delete", "early")

    # With one replica, only a failure of its holder may lose a version.
    site.login.run("rostrum", "stream", "create", "single", "--tolerated-failures=0")
    new_host.run("python", "-c", PUT_PROGRAM, "single", 20)
    time.sleep(2)
    files = set(site.directory.glob("spill/h3.*/spill/*.object"))
    if does_host_return:
        site.set_link_state(old_host, "up")
    time.sleep(20)

    deleted_count = len([path for path in files if not path.exists()])
    lost_indexes = site.login.run("python", "-c", CHECK_PROGRAM).stdout.split()
    assert (deleted_count, lost_indexes) == (0, []), (
        f"the new process had no fault, but {deleted_count} of its {len(files)} spill files are "
        f"deleted, and {len(lost_indexes)} of 20 versions are lost"
    )


def test_returning_process_leaves_the_files_of_its_successor(site):
    check_versions_of_the_new_process(site, does_host_return=True)
