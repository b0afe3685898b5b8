"""Each participant of a put or a get fails at each stage of the call, under load.

The service has no fault hooks. A test holds a call at a stage by pausing the process that must act
next, and observes the stage by searching the nodes' arenas for the object's bytes.
"""

import concurrent.futures
import contextlib
import itertools
import time

import pytest

from arena_search import has_bytes
from harness import wait_until
from recording_client import LARGE_NAME, check_result, generate_payload

STAGES = {
    "put": ["reserved", "transferring", "commit sent", "commit in the leader's log", "committed"],
    "get": ["lookup sent", "fetch sent", "transferring"],
}
# Seconds for a message to reach a paused process. Under overload, a fault hits an adjacent stage.
MESSAGE_DELAY = 0.05


def run_in_slices(node, condition, future):
    """Resume the paused `node` for much less than a transfer's duration, until `condition()`."""
    while not condition() and not future.done():
        node.resume()
        time.sleep(0.002)
        node.freeze()


class StagedCall:
    """One call on a new version. The nodes `local` and `remote` are not voters of the shard."""

    def __init__(self, run, executor, steps):
        self.run = run
        self.leader = run.find_leader()
        voters = set(map(run.cluster.get_node, run.cluster.get_status()["shards"][0]["voters"]))
        self._followers = voters - {self.leader}
        self._non_voters = [node for node in run.cluster.nodes if node not in voters]
        self.local, self.remote = self._non_voters[:2]
        self.future = None
        self._executor = executor
        self._steps = steps
        self._paused = set()

    def pause_nodes(self, *nodes):
        self._paused.update(nodes)
        for node in nodes:
            node.freeze()

    def resume_nodes(self, keep=None):
        for node in self._paused - {keep}:
            node.resume()
        self._paused &= {keep}

    def run_through_fault(self, operation, stage, role, kind):
        """Return whether the call was still running when the node in `role` failed."""
        with contextlib.closing(getattr(self, f"advance_{operation}")()) as stages:
            assert stage in stages
            was_running = self.future is None or not self.future.done()
            victim = getattr(self, role)
            self.run.inject_fault(kind, [victim])
            self.resume_nodes(keep=victim)
        record = self.future.result()
        check_result(record)
        assert self.run.client.get(LARGE_NAME).get("version") == record["version"]
        self.run.recover_space()
        return was_running

    def advance_put(self):
        """Yield each stage of STAGES["put"] once the put has reached it."""
        first_step, step = itertools.islice(self._steps, 2)
        payload = generate_payload(LARGE_NAME, step)
        with self.remote.connect().subscribe([LARGE_NAME], group="target", start="latest"):
            client = self.run.connect(self.local)
            client.put(LARGE_NAME, first_step)  # Makes the subscriber's node the next target.
            complete_put = client.start_put(LARGE_NAME, step, "allocate")
            try:
                yield "reserved"
                self.pause_nodes(self.local)
            finally:
                self.future = self._executor.submit(complete_put)
            run_in_slices(self.local, lambda: has_bytes(self.remote, payload[:64]), self.future)
            yield "transferring"
            self.pause_nodes(self.leader)
            self.resume_nodes(keep=self.leader)
            wait_until(lambda: has_bytes(self.remote, payload[-64:]) or self.future.done())
        time.sleep(MESSAGE_DELAY)
        yield "commit sent"
        self.pause_nodes(*self._followers)
        self.leader.resume()
        time.sleep(MESSAGE_DELAY)
        yield "commit in the leader's log"
        self.pause_nodes(self.local)
        self.resume_nodes(keep=self.local)
        time.sleep(MESSAGE_DELAY)
        yield "committed"

    def advance_get(self):
        """Yield each stage of STAGES["get"] once the get has reached it."""
        producer = self.run.connect(self.remote)
        holders = [self.leader]
        while self.leader in holders:
            put = producer.put(LARGE_NAME, next(self._steps))
            holders = list(map(self.run.cluster.get_node, put["details"]["nodes"]))
        self.remote = holders[0]
        self.local = next(node for node in self._non_voters if node not in holders)
        first_bytes = generate_payload(LARGE_NAME, put["step"])[:64]
        client = self.run.connect(self.local)
        self.pause_nodes(self.leader, *holders)
        self.future = self._executor.submit(client.get, LARGE_NAME, copy=put["step"] % 2 == 0)
        time.sleep(MESSAGE_DELAY)
        yield "lookup sent"
        self.leader.resume()
        time.sleep(MESSAGE_DELAY)
        yield "fetch sent"
        run_in_slices(self.remote, lambda: has_bytes(self.local, first_bytes), self.future)
        yield "transferring"


@pytest.mark.parametrize("kind", ["kill", "freeze"])
@pytest.mark.parametrize("operation", ["put", "get"])
def test_call_succeeds_through_a_failure_at_any_stage(start_cluster, start_run, operation, kind):
    cluster = start_cluster(8, ram="128MB", disk="1GB", shards=1)
    run = start_run(cluster, call_rate=10)
    run.client.create_stream("large", keep_last=1)
    run.start_workers(cluster.nodes[-2:])
    steps = itertools.count(1)
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        for stage, role in itertools.product(STAGES[operation], ["local", "remote", "leader"]):
            # Each attempt must pass. It is repeated if the call returned before the fault.
            calls = (StagedCall(run, executor, steps) for _ in range(4))
            was_running = any(
                call.run_through_fault(operation, stage, role, kind) for call in calls
            )
            print(f"{stage}, {role} node: the fault hit a running call: {was_running}")
    run.finish_and_check()
