"""A simulation with `keep_steps` can put no further step after one node's failure.

Trigger: an ordinary fault. Ranks in lockstep retain five steps, which take 72% of the usable
capacity, and run without backpressure. One of three nodes dies, and repair takes the survivors
above their limits. Only a new step can retire an old one, and its first put is refused for good.
A stream with `keep_last` and `min_age` stops likewise. With `keep_last` alone, the ranks continue.

Cause: IsPutAdmitted (src/store/admission.cc) discounts what repair has added only for a small
stream, a lagging name or a put with `replaced_size`. PutAdmission::IsNameLagging
(src/node/put/put_admission.cc) is false while no step is pending, and
RetentionAdmission::FindReplacedBytes (src/node/put/retention_admission.cc) ignores a stream with
`keep_steps` or `min_age`.
"""

import pytest

from harness import capture_error
from storage_loads import KIB, wait_for_repair

NAMES = [f"checkpoint/{rank}" for rank in range(16)]
OBJECT_SIZE = 492 * KIB
RETAINED_COUNT = 5


def check_steps_continue_after_failure(start_cluster, **retention):
    cluster = start_cluster(3, rack_count=3, ram="16MiB", disk="64MiB", failure_timeout="2s")
    client = cluster.connect("n0")
    client.create_stream("checkpoint", **retention)
    run = client.begin_run("checkpoint", name_count=len(NAMES))

    def put_steps(steps):
        for step in steps:
            for name in NAMES:
                options = {"step": step, "run": run.id, "timeout": 30}
                error = capture_error(client.put, name, bytes(OBJECT_SIZE), **options)
                assert error is None, f"step {step} of {name} is refused: {error}"

    put_steps(range(20))
    cluster.nodes[2].kill()
    cluster.nodes[2].wait_for_state("dead")
    assert wait_for_repair(cluster)["versions"]["under_protected"] == 0
    put_steps(range(20, 30))


@pytest.mark.xfail(reason="admission counts what repair has added")
@pytest.mark.parametrize(
    "retention",
    [{"keep_steps": RETAINED_COUNT}, {"keep_last": RETAINED_COUNT, "min_age": 0.1}],
    ids=["keep_steps", "keep_last_and_min_age"],
)
def test_steps_continue_after_a_failure(start_cluster, retention):
    check_steps_continue_after_failure(start_cluster, **retention)
