"""`up` on a second host leaves a space of `up --nodes` as it is."""

import pytest

from virtual_hosts import NODE_OPTIONS

pytestmark = pytest.mark.parametrize("site", [1], indirect=True)


def check_down_saves_the_data(site, repeats_up_on_second_host):
    first_host, second_host = site.login, site.hosts[0]
    # The data directory is on a local disk of each host.
    second_host.run_script("mkdir data second-disk; mount --bind second-disk data")
    first_host.run_script(f"rostrum up --nodes 3 {NODE_OPTIONS}")
    site.put_objects()
    host = second_host if repeats_up_on_second_host else first_host
    if host.run_script("rostrum up --timeout 10", check=False).returncode != 0:
        host.run_script("rostrum down", check=False)

    result = first_host.run_script("rostrum down", check=False)
    if result.returncode == 0:
        assert first_host.list_node_pids() == [], f"`down` printed {result.stdout!r}"
        first_host.run_script("rostrum up")
    site.check_objects()


def test_up_on_a_second_host_is_harmless(site):
    check_down_saves_the_data(site, repeats_up_on_second_host=True)
