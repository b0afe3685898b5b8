"""While the others have backlogs, one member gets four times the mean number of names.

Trigger: plain use. Members have backlogs after a stall, and others have none.

Cause: GroupAssigner::ChoosePlannedMember (src/directory/subscription/group_assigner.cc) compares
`max_planned_bytes` with the bytes that are in flight, and not with the names. A version that has
arrived has no plan any more, and is in no queue while it waits for the previous member's backlog.
So its member looks idle however many such versions it has, and its link delays the producers.
"""

import pytest

from periodic_stages import run_stall_with_new_members

MEAN_NAME_COUNT = 3

pytestmark = [pytest.mark.tmpfs, pytest.mark.timeout(200)]


def check_name_counts(result):
    name_count = result.get_max_name_count()
    print(f"max_name_count {name_count}")
    # Plans that are concurrent may exceed the limit a little.
    assert name_count <= 2 * MEAN_NAME_COUNT + 2, (
        f"one member had {name_count} names, and the mean is {MEAN_NAME_COUNT}"
    )


@pytest.mark.xfail(reason="a version that has arrived counts for no member")
def test_member_gets_twice_the_mean_number_of_names(create_cluster, shape_network):
    check_name_counts(run_stall_with_new_members(create_cluster, shape_network, 3))
