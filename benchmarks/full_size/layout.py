"""Maps hosts to nodes, racks and ranks, in the campaign's proportions."""

import argparse
from dataclasses import dataclass

PERIOD_S = 5.0
ROLE_CYCLE = "SSSAISSSATSSSAISSSATSSSAI"  # 15 simulation, 5 analysis, 2 training and 3 idle nodes


@dataclass(frozen=True)
class Layout:
    host_count: int
    nodes_per_host: int
    rack_size: int

    @property
    def node_count(self) -> int:
        return self.host_count * self.nodes_per_host

    def list_roles(self) -> list[str]:
        roles = [ROLE_CYCLE[node % len(ROLE_CYCLE)] for node in range(self.node_count)]
        training_nodes = [node for node, role in enumerate(roles) if role == "T"]
        for node in training_nodes[4::5]:  # 64 of 1,000
            roles[node] = "I"
        return roles

    def find_nodes(self, role: str) -> list[int]:
        return [node for node, node_role in enumerate(self.list_roles()) if node_role == role]

    def list_nodes(self, host: int) -> range:
        return range(host * self.nodes_per_host, (host + 1) * self.nodes_per_host)

    def get_host(self, node: int) -> int:
        return node // self.nodes_per_host

    def get_rack(self, node: int) -> int:
        return self.get_host(node) % max(1, self.node_count // self.rack_size)


def add_layout_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--host-count", type=int, required=True)
    parser.add_argument("--nodes-per-host", type=int, default=1)
    parser.add_argument("--rack-size", type=int, default=40)


def build_layout(arguments: argparse.Namespace) -> Layout:
    return Layout(arguments.host_count, arguments.nodes_per_host, arguments.rack_size)
