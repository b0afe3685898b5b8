"""A stage whose outputs rely on a recipe. As a program, it is one of the stage's workers."""

import hashlib
import sys
import threading

import rostrum
from harness import make_environment, spawn_process

RECIPE = "expand"


def compute_output(code, seed, parameters):
    """`code` stands for the revision of the recipe."""
    key = f"{code}|{parameters['step']}|".encode() + bytes(seed)
    return hashlib.shake_128(key).digest(parameters["size"])


class LineageStage:
    """Puts the outputs of one stream. Their input is the only version of "STREAM_seed"."""

    def __init__(self, cluster, stream="output", code="original"):
        self.cluster = cluster
        self.stream = stream
        self.code = code
        self.workers = []
        self._expected_outputs = {}
        self._seed = cluster.connect("n0").put(f"{stream}_seed", stream.encode())

    def start_worker(self, node, code=None):
        environment = make_environment(self.cluster.space)
        command = [sys.executable, __file__, node, code or self.code]
        self.workers.append(spawn_process(command, env=environment))
        return self.workers[-1]

    def kill_workers(self):
        for worker in self.workers:
            worker.kill()
            worker.wait()

    def get_recipe_status(self):
        return self.cluster.get_status("n0")["recipes"].get(RECIPE, {})

    def wait_for_worker_count(self, count):
        self.cluster.wait_until(
            lambda: self.get_recipe_status().get("workers") == count, description=f"{count} workers"
        )

    def start_put(self, producer, suffix, step, size=1000):
        name, parameters = f"{self.stream}/{suffix}", {"step": step, "size": size}
        data = compute_output(self.code, self.stream.encode(), parameters)
        self._expected_outputs[name, step] = hashlib.sha256(data).digest()
        lineage = rostrum.Lineage(
            RECIPE, [(self._seed.name, self._seed.version)], parameters, single_replica=True
        )
        return producer.put_async(name, data, step=step, lineage=lineage)

    def put_probe(self, producer):
        """Put and retire an output. Return True if it relied on lineage."""
        info = self.start_put(producer, "probe", 0).result()
        producer.retire(info.name, info.version)
        return info.protection == "lineage"

    def wait_for_lineage(self, producer):
        self.cluster.wait_until(lambda: self.put_probe(producer), description="a put with lineage")

    def connect_producer(self, node):
        """Return a client whose puts rely on lineage."""
        producer = self.cluster.connect(node)
        self.wait_for_lineage(producer)
        return producer

    def put_dependents(self, producer, count, size=1000, suffix="0"):
        # If a shard answers late, all running puts take replicas, so only a few run at a time.
        batch_size = max(1, count // 32)
        infos = []
        for first_step in range(1, count + 1, batch_size):
            steps = range(first_step, min(first_step + batch_size, count + 1))
            puts = [self.start_put(producer, suffix, step, size) for step in steps]
            infos += [put.result() for put in puts]
            if infos[-1].protection != "lineage":
                self.wait_for_lineage(producer)
        assert sum(info.protection == "lineage" for info in infos) > count // 2
        return infos

    def check_output(self, output):
        digest = hashlib.sha256(output.data).digest()
        assert digest == self._expected_outputs[output.name, output.step]

    def check_readable(self, infos):
        client = self.cluster.connect("n0")
        for info in infos:
            self.check_output(client.get(info.name, info.version))


def serve_recipe(node, code):
    client = rostrum.connect(node=node)
    client.register_recipe(
        RECIPE, lambda inputs, given: compute_output(code, inputs[0].data, given)
    )
    threading.Event().wait()


if __name__ == "__main__":
    serve_recipe(*sys.argv[1:])
