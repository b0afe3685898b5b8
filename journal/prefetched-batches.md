# Which batches a commit acknowledges

**Problem.** Lightning takes one batch ahead, so `commit()` after 8 trained samples acknowledged 12.
The sequence of yields and commits cannot tell that from a loop that commits every second batch.

| Option | Why not alone |
| --- | --- |
| Require `commit(batch_count)` | Exact, and available, but breaks every existing loop. |
| One batch per commit | Safe, but a loop that commits every tenth batch fills the space. |
| Acknowledge batches that are no longer referenced | A prefetcher that copies to a GPU drops the original early. |

**Decision.** The dataset looks at who takes each batch. A plain loop keeps the old rule. Behind another
iterator, the queue is no deeper than the most batches taken between two commits, less one. Another
thread advances one batch per commit.

**Wrong guess.** I first assumed that every wrapper holds at least one batch. Lightning 2.6 does not
prefetch under `limit_train_batches`, and trained that batch again in each epoch. Batches taken inside
a wrapper's `__iter__` now give the minimum. With PyTorch 2.13, trained and acknowledged counts agree at
every step under `max_steps`, `max_epochs` and `limit_train_batches`.

**Remaining assumptions.** A wrapper on the same thread fills its queue before the first step, and that
queue is shorter than the whole iteration.
