"""A version whose recipe is deterministic is lost with one node, because of a dtype's padding.

Trigger: the output has a structured dtype with `align=True`, as a C struct has. NumPy does not
initialize its padding. The padding is 0 in the fresh memory of the first output, which is the one
that is sampled, and has remains of freed arrays in the later ones. Then the producer's node fails.
`np.longdouble` has such padding too.

Cause: encode_payload (python/rostrum/_payload.py) passes the padding on, so it enters the checksum
that RecipeWorker::Impl::SubmitOutput (src/client/recipe_worker.cc) compares.
"""

import json
import subprocess
import sys
import threading
import time

import numpy as np
import pytest

import rostrum
from harness import capture_error, make_environment, spawn_process

OUTPUT_COUNT = 5
PARTICLE_COUNT = 50_000


def build_particles(inputs, parameters):
    time.sleep(0.5)  # The run time of the recipe, which sets the pause between samples.
    fields = [("id", "i4"), ("x", "f8")]
    particles = np.empty(PARTICLE_COUNT, np.dtype(fields, align=parameters["is_aligned"]))
    particles["id"] = parameters["step"]
    particles["x"] = inputs[0].data
    return particles


def run_worker(node):
    client = rostrum.connect(node=node)
    client.register_recipe("particles", build_particles)
    threading.Event().wait()


def run_producer(is_aligned):
    """Put outputs until OUTPUT_COUNT rely on lineage, and print the steps of those."""
    client = rostrum.connect(node="n3")
    scale = client.get("scale/0")
    steps = []
    for step in range(40):
        parameters = {"step": step, "is_aligned": is_aligned}
        lineage = rostrum.Lineage("particles", [("scale/0", 1)], parameters)
        particles = build_particles([scale], parameters)
        if client.put("particles/0", particles, step=step, lineage=lineage).protection == "lineage":
            steps.append(step)
        del particles
        if steps:
            np.random.rand(2 * PARTICLE_COUNT).sum()  # Other work of the stage.
        if len(steps) == OUTPUT_COUNT:
            break
    print(json.dumps(steps))


def check_outputs_survive(start_cluster, is_aligned):
    cluster = start_cluster(4, worker_timeout="10s")
    client = cluster.connect("n0")
    client.put("scale/0", np.float64(1.5))
    options = {"env": make_environment(cluster.space) | {"PYTHONPATH": ":".join(sys.path)}}
    workers = [spawn_process([sys.executable, __file__, node], **options) for node in ("n1", "n2")]
    try:
        command = [sys.executable, __file__, "producer", int(is_aligned)]
        producer = spawn_process(command, stdout=subprocess.PIPE, **options)
        steps = json.loads(producer.communicate(timeout=90)[0])
        assert len(steps) == OUTPUT_COUNT, "the outputs did not rely on lineage"
        cluster.get_node("n3").kill()
        errors = {step: capture_error(client.get, "particles/0", step=step) for step in steps}
        assert not any(errors.values()), f"one failure has lost acknowledged versions: {errors}"
    finally:
        for worker in workers:
            worker.kill()


@pytest.mark.xfail(strict=False)
def test_outputs_with_an_aligned_dtype_survive_a_failure(start_cluster):
    check_outputs_survive(start_cluster, is_aligned=True)


if __name__ == "__main__":
    if sys.argv[1] == "producer":
        run_producer(sys.argv[2] == "1")
    else:
        run_worker(sys.argv[1])
