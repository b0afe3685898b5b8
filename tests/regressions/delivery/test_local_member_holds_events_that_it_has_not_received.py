"""A member with a plain loop on its node's host holds many events that no poll has returned.

Trigger: plain use. More large versions wait for a member than its node's RAM has room for, and its
link is slow or busy enough that a chunk takes over 50 ms.

Cause: SubscriptionQueue::OpenNextObject opens further names beside a slow one until the RAM is
full. ObjectReader::LoadIntoArena then lets the client download from the holders.
BackgroundLoad::WaitWhileProgressing (src/client/get/background_load.cc) takes 50 ms without a chunk
for a stall, so EventStream::ReceiveBesideStalledEvents polls for the next event, which shares the
link and looks stalled too. The node counts all of these as delivered, so none can move.
"""

import pytest

from network_faults import set_link_rate
from periodic_stages import Run, Workload

STALL_END_TIME = 6
JOIN_TIME = 16

pytestmark = [pytest.mark.tmpfs, pytest.mark.timeout(200)]


def check_drain(create_cluster, shape_network, member_ram):
    workload = Workload(
        member_count=4,
        producer_node_count=4,
        name_count=24,
        object_size=8_000_000,
        burst_count=1,
        period=5,
        compute_time=0.1,
        stall=(-5, STALL_END_TIME),
        member_ram=member_ram,
    )
    run = Run(create_cluster, shape_network, workload, ram="128MB")
    # The versions are stored before the first member joins, so its node has none of them.
    actions = [
        (3, lambda: set_link_rate(run.network, run.member_nodes[:1], 4_000_000)),
        (3, lambda: run.start_member(0)),
        *[(JOIN_TIME, lambda index=index: run.start_member(index)) for index in (1, 2, 3)],
    ]
    result = run.execute(actions, absent_members=range(4))
    print(result.format_timeline())
    max_held_count = max(members.get("n0", (0, 0, 0))[2] for _, members in result.snapshots)
    drain_time = max(delivery["time"] for delivery in result.all_deliveries) - JOIN_TIME
    print(f"max_held_count {max_held_count}, drain_time {drain_time:.1f}")
    # The three other members need under 2 s for everything, and the first 2 s for one version.
    assert max_held_count <= 3 and drain_time < 10, (
        f"a member that processes one event at a time held {max_held_count}, and the backlog "
        f"lasted {drain_time:.1f} s beside three idle members"
    )


@pytest.mark.xfail(strict=False)
def test_waiting_versions_move_to_idle_members(create_cluster, shape_network):
    check_drain(create_cluster, shape_network, member_ram="24MB")
