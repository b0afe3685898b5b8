# The dataset's steps

`StreamDataset` identified a batch by its position in a plan, and replanned whenever anything was unusual. Testers showed that each replan repeated the
transform's decision, that an interrupt could pair an id with another batch, and that an error outside a load left the ranks in different collectives.

The rule now is that a decision which has reached the training process is final for its epoch, and that a commit covers the keys that its batch carries.

## Short batches

| Option | Result |
| --- | --- |
| Seed each sample, and transform it again | Fails for a transform with its own generator or other state. |
| With `drop_last`, always collate in the training process | Exact order, but every such job loses its parallel collation. It is used only without workers, where it is free. |
| Keep the samples, and replan at once for the missing ones | Exact order, but each short batch discards the prefetched ones. With 10% omitted and batches of 64, that is every batch. |
| Keep the samples, continue the plan, and even out in the next round | Chosen. One rank never discards a load. Full batches can overtake the kept samples. |

Each rank reports how many samples it holds, and rank 0 gives it that many fewer. A rank holds at most one collated batch and one partial one. If it runs out
before the others, they return what they have not received from their workers; that depends on no decision of theirs, so it biases nothing.
Draining their prefetched batches instead would strand several batches on each rank at the end of the stream.

Kept samples must outlast their epoch. The first draft returned them, which brings the loss back in a loop with short epochs and an `idle_timeout`.

## Errors and interrupts

Each step first does its I/O and runs the user's code, without changing state. It then records the result and exchanges one tagged message, or its error.
That second part runs in a short-lived thread, because Python runs signal handlers only in the main one. `all_gather_object` is two collectives, and a rank
mostly waits in the first, so a handler would usually raise between them. Blocking signals does not help, since another thread receives them, and swapping
the handlers would overwrite those that C libraries have installed.

A round's keys follow in a broadcast. An all-gather pads every rank's message to the largest, which would cost each rank the round times the number of ranks.

`tests/cluster/test_dataset_model.py` runs random transforms, errors, timer interrupts and worker kills on one and three ranks.
