"""Fits the energy to the features with PyTorch DDP. Usage: train.py [INIT_METHOD]"""

import contextlib
import sys

import torch
from features import FEATURE_COUNT

import rostrum
from rostrum.torch import StreamDataset


def save_model(client: rostrum.Client, model: torch.nn.Module) -> None:
    if torch.distributed.get_rank() == 0:
        client.put("model", model.state_dict())
    torch.distributed.barrier()


def main() -> None:
    torch.distributed.init_process_group("gloo", *sys.argv[1:])
    client = rostrum.connect()
    model = torch.nn.Linear(FEATURE_COUNT, 1, bias=False)
    with contextlib.suppress(rostrum.NotFoundError):
        client.get("model", out=model.state_dict())
    parallel_model = torch.nn.parallel.DistributedDataParallel(model)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.002)
    dataset = StreamDataset(client, "reduced/*", group="training")

    save_model(client, model)
    for batch_id, batch in dataset.load_batches(batch_size=2, num_workers=1):
        optimizer.zero_grad()
        torch.nn.functional.mse_loss(parallel_model(batch["features"]), batch["energy"]).backward()
        optimizer.step()
        save_model(client, model)
        dataset.commit([batch_id])


if __name__ == "__main__":  # A DataLoader worker may import this file.
    main()
