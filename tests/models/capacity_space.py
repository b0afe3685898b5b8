"""A space of nodes that are only byte counters, with two admission rules.

HoldingsSpace is the rule of src/store/admission.cc, with UsageFloor and ReplicaRebalancer.
TotalsSpace is its proposed replacement; see journal/admission-by-totals.md.
Not modeled: disk blocks, copy counts, lineage and quotas.
"""

import collections
import random
from dataclasses import dataclass, field

BYTES, DURABLE_BYTES = RESOURCES = range(2)
NODE_CAPACITY = 64_000
MAX_TOTALS_AGE = 16  # In puts.


@dataclass
class Layout:
    rack_sizes: list
    tolerated_failures: int = 1
    disk_shares: list = None  # For each rack, a node's disk over its capacity.
    durable_streams: tuple = ()
    # Puts and repairs prefer the first racks, as they do those of producers and consumers.
    is_placement_skewed: bool = False


@dataclass(eq=False)
class Account:
    """One resource of one node."""

    capacity: float
    limit: float = 0
    used: int = 0
    holdings: collections.Counter = field(default_factory=collections.Counter)
    max_limit: float = 0  # ReserveUsage::max_limit
    put_level: float = 0  # ReserveUsage::used
    shares: collections.Counter = field(default_factory=collections.Counter)

    def get_free_bytes(self):
        return self.capacity - self.used


@dataclass(eq=False)
class Node:
    rack: int
    accounts: list
    has_joined: bool = False
    is_up: bool = True
    expiry_put_count: int = -1


@dataclass(eq=False)
class Version:
    stream: str
    size: int
    holders: list


@dataclass
class Request:
    stream: str
    size: int
    purpose: str = "put"  # Or "lagging" or "late_step".
    replaced_size: int = 0
    reserved_version_count: int = 0  # For the slower names of a run.
    producer_index: int = 0


def compute_usable_share(rack_capacities, own_capacity, failure_count, unit):
    """A port of ComputeShareForUnit."""
    total = sum(min(capacity, unit) for capacity in rack_capacities) / unit
    total = max(total, 2 * failure_count + 1)
    share = max((total - 2 * failure_count) / (total - failure_count), (failure_count + 1) / total)
    return 15 / 16 * share * min(own_capacity, unit) / own_capacity


def sum_peer_bytes(usage, stream):
    return sum(min(other, usage[stream]) for other in usage.values())


class Space:
    """Placement, repair and faults. A subclass decides on puts."""

    def __init__(self, layout, seed):
        self.layout, self.random = layout, random.Random(seed)
        self.replica_count = layout.tolerated_failures + 1
        racks = range(len(layout.rack_sizes))
        self.nodes = [node for rack in racks for node in self.create_nodes(rack)]
        self.versions, self.damaged_versions, self.put_count = {}, [], 0
        self.relocation_budget = 0
        self.totals = [collections.Counter() for _ in RESOURCES]
        self.update_limits()

    def create_nodes(self, rack, has_joined=False):
        disk_bytes = NODE_CAPACITY * self.layout.disk_shares[rack]
        return [
            Node(rack, [Account(NODE_CAPACITY), Account(disk_bytes)], has_joined)
            for _ in range(self.layout.rack_sizes[rack])
        ]

    def list_resources(self, stream):
        return RESOURCES if stream in self.layout.durable_streams else [BYTES]

    def list_accounts(self, node, stream):
        return [node.accounts[resource] for resource in self.list_resources(stream)]

    def sum_live_limits(self, resource):
        return sum(node.accounts[resource].limit for node in self.live_nodes)

    def get_usable_bytes(self, stream):
        limit = min(map(self.sum_live_limits, self.list_resources(stream)))
        return limit * 8 / 9 / self.replica_count

    def update_limits(self):
        """A port of GetUsableShare."""
        self.live_nodes = [node for node in self.nodes if node.is_up]
        failure_count = self.layout.tolerated_failures
        for resource in RESOURCES:
            members, live = collections.Counter(), collections.Counter()
            for node in self.nodes:
                members[node.rack] += node.accounts[resource].capacity
                live[node.rack] += node.accounts[resource].capacity * node.is_up
            unit = sorted(members.values(), reverse=True)[2 * failure_count]
            for node in self.live_nodes:
                node.accounts[resource].limit = node.accounts[resource].capacity * min(
                    compute_usable_share(sizes.values(), sizes[node.rack], failure_count, unit)
                    for sizes in (members, live)
                )
        self.refresh_totals()

    def compute_shares(self, node, resource):
        fraction = node.accounts[resource].limit / self.sum_live_limits(resource)
        totals = self.totals[resource]
        return collections.Counter({stream: size * fraction for stream, size in totals.items()})

    def count_reserved_bytes(self, request, node, resource):
        fraction = node.accounts[resource].limit / self.sum_live_limits(resource)
        return request.size * int(request.reserved_version_count * self.replica_count * fraction)

    def compute_required_bytes(self, request, node, resource, usage, used_by_puts):
        size, stream_used = request.size, usage[request.stream]
        peer_used = sum_peer_bytes(usage, request.stream)
        reserve = max(peer_used / 8, min(3 * size, stream_used / 3))
        if request.purpose == "lagging":
            reserve = max(
                min(peer_used, used_by_puts) / 16, min(2 * size, min(stream_used, used_by_puts) / 4)
            )
        reserved_bytes = self.count_reserved_bytes(request, node, resource)
        return size + reserve + min(reserved_bytes, stream_used // size * size)

    def add_replica(self, version, node):
        version.holders.append(node)
        for account in self.list_accounts(node, version.stream):
            account.holdings[version.stream] += version.size
            account.used += version.size

    def remove_replica(self, version, node):
        version.holders.remove(node)
        for account in self.list_accounts(node, version.stream):
            account.holdings[version.stream] -= version.size
            account.used -= version.size

    def list_candidates(self, holders=()):
        racks = {node.rack for node in holders}
        nodes = [node for node in self.live_nodes if node.rack not in racks]
        self.random.shuffle(nodes)
        if self.layout.is_placement_skewed:
            nodes.sort(key=lambda node: node.rack)
        return nodes

    def put_version(self, request):
        """Return the new version, or None for backpressure."""
        nodes = self.list_candidates()
        if not self.layout.is_placement_skewed:
            local_node = self.live_nodes[request.producer_index % len(nodes)]
            nodes.sort(key=lambda node: node is not local_node)
        resources, targets = self.list_resources(request.stream), []
        for node in self.order_candidates(nodes, request):
            if (
                len(targets) < self.replica_count
                and all(node.rack != target.rack for target in targets)
                and all(self.is_put_admitted(node, resource, request) for resource in resources)
            ):
                targets.append(node)
        if len(targets) < self.replica_count:
            return None
        version = Version(request.stream, request.size, [])
        for node in targets:
            for resource in resources:
                self.record_put(node, resource, request)
            self.add_replica(version, node)
        self.versions[version] = None
        for resource in resources:
            self.totals[resource][request.stream] += self.replica_count * request.size
        self.put_count += 1
        return version

    def retire_version(self, version):
        for node in list(version.holders):
            self.remove_replica(version, node)
        del self.versions[version]
        for resource in self.list_resources(version.stream):
            self.totals[resource][version.stream] -= self.replica_count * version.size

    def is_repair_admitted(self, node, version):
        for account in self.list_accounts(node, version.stream):
            stream_used = account.holdings[version.stream]
            peer_used = sum_peer_bytes(account.holdings, version.stream)
            others_used = account.used - stream_used
            stream_reserve = min(stream_used, account.limit * 8 / 9) / 8 - others_used
            reserve = max(peer_used / 16, min(version.size, peer_used / 8), stream_reserve)
            if version.size + reserve > account.get_free_bytes():
                return False
        return True

    def find_repair_target(self, version):
        nodes = self.list_candidates(version.holders)
        return next((node for node in nodes if self.is_repair_admitted(node, version)), None)

    def relocate_replica(self, damaged_version):
        """Move a replica off a node that `damaged_version` could use, like ReplicaRelocator."""
        sources = set(self.list_candidates(damaged_version.holders))
        racks = {node.rack for node in damaged_version.holders}
        for version in self.versions:
            source = next((node for node in version.holders if node in sources), None)
            target = source and self.find_repair_target(version)
            if target and target.rack in racks:
                self.remove_replica(version, source)
                self.add_replica(version, target)
                return True
        return False

    def repair_versions(self, max_count, may_relocate):
        """Return the number of new or moved replicas."""
        self.damaged_versions = [
            version
            for version in self.damaged_versions
            if 0 < len(version.holders) < self.replica_count
        ]
        count = 0
        for version in self.damaged_versions:
            if count < max_count and (node := self.find_repair_target(version)):
                self.add_replica(version, node)
                count += 1
        if count or not may_relocate or self.relocation_budget == 0:
            return count
        self.relocation_budget -= 1
        return int(any(map(self.relocate_replica, self.damaged_versions[:8])))

    def kill_racks(self, racks):
        for version in self.versions:
            for node in [node for node in version.holders if node.rack in racks]:
                self.remove_replica(version, node)
        self.damaged_versions = list(self.versions)
        # The moves for two versions can undo each other.
        self.relocation_budget = len(self.versions)
        for node in self.nodes:
            node.is_up &= node.rack not in racks
        self.update_limits()

    def add_racks(self, racks, keeps_names):
        """Return the new, empty nodes."""
        if keeps_names:
            self.nodes = [node for node in self.nodes if node.rack not in racks]
        new_nodes = [node for rack in racks for node in self.create_nodes(rack, has_joined=True)]
        self.nodes += new_nodes
        self.update_limits()
        return new_nodes


class HoldingsSpace(Space):
    def refresh_totals(self):
        pass

    def order_candidates(self, nodes, _request):
        return nodes

    def get_usage(self, node, resource):
        """Return the usage by stream, and ResourceState::excess."""
        account = node.accounts[resource]
        usage, limit = account.holdings, account.limit
        if (
            node.has_joined
            and (shares := self.compute_shares(node, resource)).total() > account.used
        ):
            usage = shares
        mean_size = self.totals[BYTES].total() / self.replica_count / max(len(self.versions), 1)
        full_level = limit - min(max(limit / 9, 3 * mean_size), limit / 4)
        put_level = max(0, account.put_level - max(0, account.max_limit - limit))
        return usage, max(0, usage.total() - max(full_level, put_level))

    def is_put_admitted(self, node, resource, request):
        account, size = node.accounts[resource], request.size
        usage, excess = self.get_usage(node, resource)
        used, free = usage.total(), account.get_free_bytes()
        used_by_puts = used - excess
        if request.replaced_size:
            tolerance = 2 * min(size, request.replaced_size)
            return size <= free and used_by_puts + size <= account.limit + tolerance
        if request.purpose == "late_step":
            return size <= free and used_by_puts + size <= account.limit * 16 / 15
        required = self.compute_required_bytes(request, node, resource, usage, used_by_puts)
        may_drain = (
            request.purpose == "lagging" or sum_peer_bytes(usage, request.stream) <= used / 2
        )
        level = used_by_puts if may_drain else used
        return required <= free and level + required <= account.limit

    def record_put(self, node, resource, request):
        usage, excess = self.get_usage(node, resource)
        self.record_put_level(node.accounts[resource], usage.total() - excess + request.size)

    @staticmethod
    def record_put_level(account, level):
        new_level = level + max(0, account.max_limit - account.limit)
        if level > account.limit * 3 / 4 and new_level > account.put_level:
            account.max_limit, account.put_level = max(account.max_limit, account.limit), new_level

    def retire_version(self, version):
        for node in version.holders:
            for account in self.list_accounts(node, version.stream):
                account.put_level = max(0, account.put_level - version.size)
                if account.put_level <= account.max_limit * 3 / 4:
                    account.max_limit = account.put_level = 0
        super().retire_version(version)

    def add_racks(self, racks, keeps_names):
        for node in super().add_racks(racks, keeps_names):
            for resource, account in enumerate(node.accounts):
                level = self.compute_shares(node, resource).total()
                self.record_put_level(account, min(level, account.limit))

    def rebalance_replicas(self):
        """Return the number of moves."""

        def get_level(node, version, size):
            accounts = self.list_accounts(node, version.stream)
            return max((account.used + size) / account.limit for account in accounts)

        count = 0
        for version in self.versions:
            for source in list(version.holders):
                level = get_level(source, version, 0)
                if len(version.holders) < self.replica_count or level <= 0.75:
                    continue
                for target in self.list_candidates(version.holders):
                    if get_level(target, version, version.size) <= (1 if level > 1 else 0.75):
                        self.remove_replica(version, source)
                        self.add_replica(version, target)
                        count += 1
                        break
        return count


class TotalsSpace(Space):
    def __init__(self, layout, seed):
        self.space_limits = [0 for _ in RESOURCES]
        super().__init__(layout, seed)

    def refresh_totals(self):
        for resource in RESOURCES:
            # A failure lowers the limit only once the contents could double below it.
            kept_limit = min(self.space_limits[resource], self.totals[resource].total() * 9 / 4)
            self.space_limits[resource] = max(self.sum_live_limits(resource), kept_limit)
        for node in self.live_nodes:
            node.expiry_put_count = -1

    def get_limit(self, node, resource):
        factor = self.space_limits[resource] / self.sum_live_limits(resource)
        return node.accounts[resource].limit * factor

    def order_candidates(self, nodes, request):
        def is_above_its_share(node):
            return any(
                node.accounts[resource].used + request.size > self.get_limit(node, resource) * 8 / 9
                for resource in self.list_resources(request.stream)
            )

        return sorted(nodes, key=is_above_its_share)

    def is_put_admitted(self, node, resource, request):
        if self.put_count > node.expiry_put_count:
            for index, account in enumerate(node.accounts):
                account.shares = self.compute_shares(node, index)
            node.expiry_put_count = self.put_count + self.random.randrange(MAX_TOTALS_AGE)
        usage, free = node.accounts[resource].shares, node.accounts[resource].get_free_bytes()
        used, size, limit = usage.total(), request.size, self.get_limit(node, resource)
        if request.replaced_size:
            growth = size - request.replaced_size
            reserve = sum_peer_bytes(usage, request.stream) / 8
            return size <= free and (growth <= 0 or used + growth + reserve <= limit)
        if request.purpose == "late_step":
            return size <= free and used + size <= limit * 16 / 15
        required = self.compute_required_bytes(request, node, resource, usage, used)
        return required <= free and used + required <= limit

    def record_put(self, node, resource, request):
        growth = max(0, request.size - request.replaced_size)
        node.accounts[resource].shares[request.stream] += growth

    def rebalance_replicas(self):
        return 0
