"""One rank of test_torch.py. Prints the sample ids of its batches."""

import itertools
import json
import sys

import torch

import rostrum
from rostrum.torch import StreamDataset


def get_sample_id(version):
    return version.step


def roll_back(pattern, step):
    if torch.distributed.get_rank() == 0:
        with rostrum.connect() as client:
            client.retire_after_step(pattern, step)
            for new_step in range(100, 104):
                client.put(pattern.replace("*", "0"), b"", step=new_step)
    torch.distributed.barrier()


def run_rank(rendezvous, dataset_options, loader_options, step_limit, rollback_step):
    torch.distributed.init_process_group("gloo", rendezvous)
    model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(1, 1))
    dataset = StreamDataset(
        rostrum.connect(), group="training", transform=get_sample_id, **dataset_options
    )
    batches = []
    for batch_id, batch in itertools.islice(dataset.load_batches(**loader_options), step_limit):
        model(batch[:, None].float()).sum().backward()  # Hangs unless all ranks take this step.
        batches.append(batch.tolist())
        dataset.commit([batch_id])
        if rollback_step is not None and len(batches) == 1:
            roll_back(dataset_options["pattern"], rollback_step)
    print(json.dumps(batches))


if __name__ == "__main__":
    run_rank(*json.loads(sys.argv[1]))
