"""Trials of the model in which the present admission rule fails and the proposed one passes.

journal/admission-by-totals.md lists those that the proposed rule fails too.
"""

import pytest
from capacity_space import HoldingsSpace, TotalsSpace
from capacity_trials import count_failures
from capacity_workloads import GrowingVersions, RetainedOutputs

SEED_COUNT = 4


@pytest.mark.parametrize("feature", ["unequal", "two_failures", "durable"])
@pytest.mark.parametrize(
    ("workload_type", "failure"),
    [(RetainedOutputs, "stall_by_fault"), (GrowingVersions, "unrepaired")],
)
def test_tolerated_fault_changes_no_outcome(workload_type, failure, feature):
    assert count_failures(TotalsSpace, workload_type, feature, SEED_COUNT).total() == 0
    assert count_failures(HoldingsSpace, workload_type, feature, SEED_COUNT)[failure] > 0
