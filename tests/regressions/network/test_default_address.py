"""A node without --listen advertises an address that other hosts can reach."""

import pytest

from harness import run_program
from shaped_network import enter_empty_network
from virtual_hosts import can_create_hosts

# The bridge comes first, as it does if the network's driver loads after the container runtime.
SETUP_SCRIPT = """
    ip link set lo up
    ip link add docker0 type bridge; ip address add 172.17.0.1/16 dev docker0
    ip link set docker0 up
    ip link add eth0 type veth peer name switch0; ip link set eth0 up; ip link set switch0 up
"""
START_CONTAINER = """
    ip link add port0 type veth peer name container0
    ip link set port0 master docker0 up; ip link set container0 up
"""
ADD_IPV4_ADDRESS = "ip address add 10.1.0.2/24 dev eth0"
ADD_IPV6_ROUTE = """
    ip link add eth1 type veth peer name switch1; ip link set eth1 up; ip link set switch1 up
    ip address add fd00:2::2/64 dev eth1 nodad; ip address add fd00:1::2/64 dev eth0 nodad
    ip -6 route add default via fd00:2::1 dev eth1
"""


@pytest.mark.parametrize(
    ("script", "expected_address"),
    [
        (ADD_IPV4_ADDRESS, "10.1.0.2"),
        (START_CONTAINER + ADD_IPV4_ADDRESS, "10.1.0.2"),
        (ADD_IPV6_ROUTE, "fd00:2::2"),
    ],
    ids=["empty_bridge", "bridge_with_a_container", "ipv6_default_route"],
)
def test_default_address_is_not_that_of_a_container_bridge(
    create_cluster, script, expected_address
):
    if not can_create_hosts():
        pytest.skip("needs root, to create a network namespace")
    with enter_empty_network():
        run_program("bash", "-ec", SETUP_SCRIPT + script)
        cluster = create_cluster(1, tolerated_failures=0)
        node = cluster.nodes[0]
        node.options.pop("listen", None)
        cluster.start()
        assert f"listening on {expected_address}:" in node.read_log()
