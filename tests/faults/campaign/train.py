"""One DDP rank under `rostrum run`. Its saved state has the label of each sample that it used."""

import os

import numpy as np
import torch

import rostrum
from rostrum.torch import StreamDataset

rank, rank_count = (int(os.environ[f"OMPI_COMM_WORLD_{key}"]) for key in ("RANK", "SIZE"))
rendezvous = f"file://{os.environ['ROSTRUM_HOSTFILE']}.rendezvous"  # Each run has its own.
torch.distributed.init_process_group("gloo", rendezvous, rank=rank, world_size=rank_count)
client = rostrum.connect()
model = torch.nn.Linear(2, 1, bias=False)
labels = np.empty((0, 4), int)
step = int(os.environ.get("ROSTRUM_START_STEP", "0"))
if step:
    state = client.get(f"model/{rank}", step=step).data
    model.load_state_dict({"weight": torch.from_numpy(state["weight"])})
    labels = state["labels"]
parallel_model = torch.nn.parallel.DistributedDataParallel(model)
optimizer = torch.optim.SGD(model.parameters(), lr=0.01)

dataset = StreamDataset(client, "sample/*", group="training")
for batch_id, batch in dataset.load_batches(batch_size=4):
    optimizer.zero_grad()
    cells = batch["cells"]
    torch.nn.functional.mse_loss(parallel_model(cells[:, :2]), cells[:, 2:]).backward()
    optimizer.step()
    step += 1
    labels = np.concatenate([labels, batch["label"]])
    client.put(f"model/{rank}", {**model.state_dict(), "labels": labels}, step=step)
    torch.distributed.barrier()  # The next run resumes only from a complete step.
    dataset.commit([batch_id])
