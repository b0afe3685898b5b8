"""Released copies leave the resident set although the process goes on with its gets."""

import numpy as np

from resident_memory import measure_resident_growth

SCRIPT = """
    samples = [client.get(arguments["name"]) for _ in range(4000)]
    del samples[:-1]

    def run_while_waiting():
        client.get(arguments["name"])
"""


def test_resident_set_shrinks_beside_further_gets(shared_cluster, stream):
    shared_cluster.connect().put(f"{stream}/0", np.ones(60_000, "u1"))
    assert measure_resident_growth(shared_cluster, SCRIPT, name=f"{stream}/0") < 100
