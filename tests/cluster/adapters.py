"""Gives the hosts of a ShapedNetwork several adapters. The calling thread must be on the router."""

from harness import run_program

ROUTER_ADDRESS = "198.19.0.1"


def get_router_port(node, adapter_index):
    return f"host{node.name[1:]}" + (f"-{adapter_index}" if adapter_index else "")


def add_adapters(network, nodes, adapter_count, bytes_per_second=None):
    """Make `nodes` listen on eth0, eth1, ..., each in its own subnet. Call it before the start."""
    for node in nodes:
        for index in range(1, adapter_count):
            port, subnet = get_router_port(node, index), f"198.18.{100 + index}"
            address = f"{subnet}.{100 + int(node.name[1:])}"
            peer = f"peer eth{index} mtu 9000 netns {network.get_namespace_path(node)}"
            router_script = f"""
                link add {port} up mtu 9000 type veth {peer}
                route add {address} dev {port}
            """
            run_program("ip", "-batch", "-", input=router_script)
            host_script = f"""
                link set eth{index} up
                address add {address} dev eth{index}
                route add {subnet}.0/24 via {ROUTER_ADDRESS} dev eth{index} onlink
            """
            with network.enter_host(node):
                run_program("ip", "-batch", "-", input=host_script)
        node.options["listen"] = ",".join(f"eth{index}" for index in range(adapter_count))
        for index in range(adapter_count if bytes_per_second else 0):
            queue = f"root tbf rate {bytes_per_second}bps burst 132k latency 20ms".split()
            run_program("tc", "qdisc", "replace", "dev", get_router_port(node, index), *queue)
            with network.enter_host(node):
                run_program("tc", "qdisc", "replace", "dev", f"eth{index}", *queue)


def fail_adapter(node, adapter_index):
    """Silently drop the adapter's packets at the router. The host still sees a carrier."""
    port = get_router_port(node, adapter_index)
    rules = f"""table ip {port} {{
        chain input {{ type filter hook prerouting priority 0; iifname "{port}" drop; }}
        chain output {{ type filter hook postrouting priority 0; oifname "{port}" drop; }}
    }}
    """
    run_program("nft", "-f", "-", input=rules)


def repair_adapter(node, adapter_index):
    run_program("nft", "delete", "table", "ip", get_router_port(node, adapter_index))
