"""A DataLoader yields the samples of `__getitem__` of a subclass of VersionDataset."""

import json

import numpy as np

from client_programs import run_system_script

SCRIPT = """
import json
from rostrum.torch import VersionDataset

class NormalizedDataset(VersionDataset):
    def __getitem__(self, index):
        return super().__getitem__(index) / 100

datasets = {{
    "subclass": NormalizedDataset(client, "sample/*"),
    "transform": VersionDataset(client, "sample/*", lambda sample: sample.data / 100),
}}
dataset = datasets[{kind!r}]
assert dataset[1].item() == 1
print(json.dumps(next(iter(torch.utils.data.DataLoader(dataset, 4))).flatten().tolist()))
"""


def load_batch(start_cluster, kind):
    cluster = start_cluster(3)
    client = cluster.connect()
    for index in range(4):
        client.put("sample/0", np.array([100.0 * index]))
    return json.loads(run_system_script(cluster, "torch", SCRIPT.format(kind=kind)))


def test_batch_has_the_samples_of_getitem(start_cluster):
    assert load_batch(start_cluster, "subclass") == [0, 1, 2, 3]
