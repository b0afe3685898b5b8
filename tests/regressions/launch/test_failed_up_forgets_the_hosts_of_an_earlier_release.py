"""After a crash of a space without members.json, as of release 0.4, a failed `up` moves no node."""

import pytest

from diskless_site import kill_nodes, list_read_errors, put_objects, start_space
from harness import wait_until

pytestmark = pytest.mark.parametrize("site", [6], indirect=True)

HOSTS = ["h3", "h2", "h1"]
OBJECT_COUNT = 10


def resume_after_a_failed_up(site, has_member_list):
    ssh_command = site.start_ssh()
    for host in site.hosts:
        host.run_script(f"mkdir -p disk-{host.name} local; mount --bind disk-{host.name} local")
    start_space(site, ssh_command, HOSTS, "--data-dir local/data --spill-dir spill")
    site.login.run("rostrum", "stream", "create", "data", "--durability=disk")
    put_objects(site, OBJECT_COUNT)
    wait_until((site.directory / "space/members.json").exists)
    kill_nodes(site, *HOSTS)
    if not has_member_list:
        (site.directory / "space/members.json").unlink()
    result = start_space(site, ssh_command, ["h4", "h5", "h6"], "--timeout 6", check=False)
    assert result.returncode != 0
    wait_until(lambda: len(list(site.directory.glob("space/contacts-by-host/h[456]/h?"))) == 3)
    site.login.run("rostrum", "down", check=False)
    wait_until(lambda: not any(site.count_nodes()))
    start_space(site, ssh_command, HOSTS, "--timeout 60")
    assert list_read_errors(site, OBJECT_COUNT) == []


def test_space_without_a_member_list_resumes(site):
    resume_after_a_failed_up(site, has_member_list=False)
