"""A member with a backlog takes back the new versions that were sent to other members' nodes.

Trigger: plain use. Members have backlogs after a stall, and others have none.

Cause: GroupDispatcher::GrantEvents marks a name as withheld as soon as it has a handover, however
many of its versions still wait on the owner's node. DeliveryTable::TakeOverdueNames
(src/node/subscription/delivery_table.cc) finds the name overdue after two hold times, although the
member holds no event of it and has not even asked for the withheld one. The resulting kKeep clears
the handovers but not the target. So the version is transferred a second time, to the member that is
furthest behind, and `group show` lists that member with 0 names and a queue that does not shrink.
"""

import pytest

from periodic_stages import run_stall_with_new_members

pytestmark = [pytest.mark.tmpfs, pytest.mark.timeout(200)]


def check_names_follow_their_puts(result):
    arrival_count = result.count_arrivals_without_names()
    print(f"arrival_count {arrival_count}, remote share {result.get_remote_share():.2f}")
    assert arrival_count <= 5, (
        f"{arrival_count} new versions joined the backlogs of members that all names had left"
    )


@pytest.mark.xfail(reason="a withheld name is overdue")
def test_name_follows_its_put(create_cluster, shape_network):
    check_names_follow_their_puts(run_stall_with_new_members(create_cluster, shape_network, 3))
