"""A group recovers after its members have stalled until large puts waited for capacity."""

import pytest

from periodic_stages import Run, Workload

STALL_END_TIME = 22
# 20 s for the members to get their shares, and 6 s to process the backlog of the full space.
MEASUREMENT_START_TIME = STALL_END_TIME + 26
MEASUREMENT_END_TIME = 58

pytestmark = [pytest.mark.large, pytest.mark.tmpfs, pytest.mark.timeout(200)]


def test_group_recovers_after_a_full_space(create_cluster, shape_network):
    workload = Workload(
        member_count=5,
        producer_node_count=5,
        name_count=10,
        object_size=64 * 2**20,
        period=2,
        burst_count=MEASUREMENT_END_TIME // 2,
        compute_time=0.5,  # The members are busy for half of the time.
        stall=(3, STALL_END_TIME),
        link_rate="250MB",
        member_ram="400MB",
        member_disk="200MB",
        timeout=MEASUREMENT_END_TIME,
    )
    run = Run(create_cluster, shape_network, workload, ram="400MB", disk="600MB")
    result = run.execute(
        [
            (STALL_END_TIME - 3, lambda: run.kill_member(4)),
            (STALL_END_TIME - 2, lambda: run.start_member(4)),
        ]
    )
    print(result.format_timeline())
    result.check_order()
    counts = result.count_deliveries(MEASUREMENT_START_TIME, MEASUREMENT_END_TIME)
    due_count = (MEASUREMENT_END_TIME - MEASUREMENT_START_TIME) / 2 * workload.name_count
    print(f"deliveries {counts.total()} of {due_count:.0f}, by member: {dict(counts)}")
    assert counts.total() >= 0.8 * due_count, (
        f"from {MEASUREMENT_START_TIME - STALL_END_TIME} s after the stall, {len(counts)} of 5 "
        f"members process {counts.total()} versions, while {due_count:.0f} are due"
    )
