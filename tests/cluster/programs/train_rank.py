"""One rank of test_torch.py. Prints the sample ids of its batches."""

import itertools
import json
import sys

import torch

import rostrum
from rostrum.torch import StreamDataset


def get_sample_id(version):
    return version.step


def run_rank(rendezvous, dataset_options, loader_options, step_limit):
    torch.distributed.init_process_group("gloo", rendezvous)
    model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(1, 1))
    dataset = StreamDataset(
        rostrum.connect(), group="training", transform=get_sample_id, **dataset_options
    )
    batches = []
    for batch in itertools.islice(dataset.load_batches(**loader_options), step_limit):
        model(batch[:, None].float()).sum().backward()  # Hangs unless all ranks take this step.
        batches.append(batch.tolist())
        dataset.commit()
    dataset.commit()
    print(json.dumps(batches))


if __name__ == "__main__":
    run_rank(*json.loads(sys.argv[1]))
