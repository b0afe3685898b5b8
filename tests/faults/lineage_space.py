"""A space under the recorded workload, with a recipe whose puts and gets are in the history."""

import itertools
import time
from typing import NamedTuple

import rostrum
import workload
from recipe_program import compute_digest
from recording_client import LARGE_NAME, LARGE_SIZE, check_result, generate_payload

RECIPE = "expand"
INPUT_SIZES = range(100, 8_000)
OUTPUT_SIZES = range(200_000, 400_000)
LATE_ANSWER_SECONDS = 0.4  # A tenth of the default `failure_timeout`.


def expand_inputs(inputs, parameters):
    """Reproduce the output only if `inputs` have the bytes of its inputs, in order."""
    if compute_digest(item.data for item in inputs) != parameters["input_digest"]:
        return b"incorrect inputs"
    return generate_payload(parameters["name"], parameters["step"]).tobytes()


class CommittedPut(NamedTuple):
    name: str
    version: int
    step: int
    checksum: int
    protection: str
    holders: list


class LineageSpace:
    """Inputs are put through n0, and outputs through n6, which holds their only replica."""

    def __init__(self, run):
        self.run = run
        self.cluster = run.cluster
        self.client = run.client
        self.holder = self.cluster.nodes[6]
        self.producer = run.connect(self.holder)
        self.saved_outputs = self.cluster.directory / "outputs"  # For recipe_program, by step.
        self.saved_outputs.mkdir()
        self._counter = itertools.count(1)
        run.start_workers(self.cluster.nodes[4:6])

    def start_workers(self, function=expand_inputs, nodes=("n1", "n2")):
        workers = [self.cluster.connect(node) for node in nodes]
        for worker in workers:
            worker.register_recipe(RECIPE, function)
        return workers

    def get_recipe_status(self):
        observer = next(node for node in self.cluster.nodes if node not in self.run.faults)
        return self.cluster.get_status(observer.name)["recipes"].get(RECIPE, {})

    def get_version_info(self, put):
        return self.client.client.stat(put.name, put.version)

    def put_sample(self):
        self.retire_version(self.put_output("sample", [self.put_input()]))

    def wait_for_trust(self, trust):
        """Put samples until the recipe has `trust`."""

        def has_trust():
            self.put_sample()
            return self.get_recipe_status().get("trust") == trust

        self.cluster.wait_until(has_trust, description=f"the recipe to be {trust}")

    def wait_for_verified_workers(self, domain_count=2):
        """A worker counts only once it has reproduced an output itself."""

        def has_workers():
            if self.get_recipe_status().get("worker_domains") == domain_count:
                return True
            self.put_sample()  # A new leader has no output with which to check a worker.
            return False

        self.wait_for_trust("verified")
        self.cluster.wait_until(
            has_workers, description=f"verified workers in {domain_count} domains"
        )

    def choose_step(self, name, sizes):
        """Return an unused step for which the payload of `name` has a size in `sizes`."""
        return next(step for step in self._counter if generate_payload(name, step).size in sizes)

    def make_lineage(self, name, inputs, step=None):
        if step is None:
            step = self.choose_step(name, OUTPUT_SIZES)
            (self.saved_outputs / str(step)).write_bytes(generate_payload(name, step))
        parameters = {
            "name": name,
            "step": step,
            "input_digest": compute_digest(generate_payload(put.name, put.step) for put in inputs),
        }
        return rostrum.Lineage(
            RECIPE, [(put.name, put.version) for put in inputs], parameters, single_replica=True
        )

    def put_input(self, name=None, client=None):
        name = name or f"input/{next(self._counter)}"
        step = self.choose_step(name, [LARGE_SIZE] if name == LARGE_NAME else INPUT_SIZES)
        return self.parse_put((client or self.client).put(name, step))

    def put_with_lineage(self, lineage):
        name, step = lineage.parameters["name"], lineage.parameters["step"]
        return self.parse_put(self.producer.put(name, step, lineage=lineage))

    def put_output(self, name, inputs):
        return self.put_with_lineage(self.make_lineage(name, inputs))

    def put_dependent_output(self, name, inputs, put_with_lineage=None):
        """A put takes replicas if a shard answers late. Such a version is retired and replaced.

        One put must rely on lineage within any 10 s in which the shards commit in time.
        """
        last_late_commit_time = time.monotonic()

        def put_with_lineage_protection():
            nonlocal last_late_commit_time
            lineage = self.make_lineage(name, inputs)
            start_time = time.monotonic()
            put = (put_with_lineage or self.put_with_lineage)(lineage)
            if put.protection == "lineage":
                return put
            is_late = time.monotonic() - start_time >= LATE_ANSWER_SECONDS
            # After a suspicion, workers count only once they have reconnected and reported again.
            had_suspect = any("nodes are suspect" in node.read_log() for node in self.cluster.nodes)
            assert is_late or had_suspect, f"{name} took replicas without a late answer"
            # Like the pin of an input, a retirement is one commit.
            start_time = time.monotonic()
            self.retire_version(put)
            if time.monotonic() - start_time >= LATE_ANSWER_SECONDS:
                last_late_commit_time = time.monotonic()
            assert time.monotonic() < last_late_commit_time + 10, f"{name} took replicas for 10 s"
            return None

        put = self.cluster.wait_until(
            put_with_lineage_protection, description=f"{name} to rely on lineage"
        )
        assert put.holders == [self.holder]
        return put

    def retire_version(self, put):
        record = self.client.retire(put.name, put.version)
        check_result(record)

    def fail_holder(self, kind):
        self.run.inject_fault(kind, [self.holder])

    def wait_for_replicas(self, put):
        def has_replicas():
            info = self.get_version_info(put)
            return info.protection == "replicas" and len(info.replicas) == 2

        self.cluster.wait_until(has_replicas, description=f"{put.name} to take replicas")

    def check_readable(self, put):
        record = self.client.get(put.name, version=put.version)
        check_result(record)
        assert (record["version"], record["checksum"]) == (put.version, put.checksum)

    def check_lost(self, put, reason):
        record = self.client.get(put.name, version=put.version)
        check_result(record, "lost")
        assert reason in record["message"]

    def finish_and_check(self, allow_loss=False):
        """End the faults and the load, and check the history. Return its records."""
        self.run.recover_space(allow_loss)
        self.run.wait_for_progress()
        return self.run.finish_and_check()

    def finish_and_check_freed(self, large_input):
        """Also check that no pin keeps the bytes of the retired `large_input`.

        Nodes report only their total usage, so the workload's streams are deleted first.
        """
        self.finish_and_check()
        for stream in workload.STREAMS:
            self.client.client.delete_stream(stream)

        def is_freed(node):
            status = node.get_status()
            return status["ram_used_bytes"] + status["disk_used_bytes"] < LARGE_SIZE

        self.cluster.wait_until(
            lambda: all(map(is_freed, large_input.holders)),
            description=f"{large_input.name} to be freed",
        )

    def parse_put(self, record):
        check_result(record)
        return CommittedPut(
            *(record[key] for key in ("name", "version", "step", "checksum")),
            protection=record.get("kind", "replicas"),
            holders=list(map(self.cluster.get_node, record["details"]["nodes"])),
        )
