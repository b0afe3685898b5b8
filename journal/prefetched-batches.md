# Which batches a commit acknowledges

**Problem.** Lightning takes one batch ahead, so `commit()` after 8 trained samples acknowledged 12.
The sequence of yields and commits cannot tell that from a loop that commits every second batch.

| Option | Why not alone |
| --- | --- |
| Require `commit(batch_count)` | Exact, and available, but breaks every existing loop. |
| One batch per commit | Safe, but a loop that commits every tenth batch fills the space. |
| Acknowledge batches that are no longer referenced | A prefetcher that copies to a GPU drops the original early. |

**Decision.** The dataset looks at who takes each batch. A `for` statement of a function that is on the stack
at a commit keeps the old rule. Anything else advances at most one batch per commit.

**A rule that failed review.** The first version took the queue to be no deeper than the most batches between
two commits, less one. It acknowledged untrained batches behind a queue that grows, behind `list()`, a
comprehension or a function that buffers the iteration, and after a lookahead with `next(batches).cuda()`.
That depth now only lowers the count. The price is that `train_epoch(); commit()` needs `batch_count`,
because it looks exactly like a function that buffers.

**Wrong guess.** I first assumed that every wrapper holds at least one batch. Lightning 2.6 does not
prefetch under `limit_train_batches`, and trained that batch again in each epoch. Batches taken inside
a wrapper's `__iter__` now give the minimum. With PyTorch 2.13, trained and acknowledged counts agree at
every step under `max_steps`, `max_epochs` and `limit_train_batches`.

**Remaining assumptions.** A `for` statement trains what it receives before its function commits. Behind a wrapper, batches
are trained in order, and each commit follows at least one whole batch. Nothing observable proves either;
the only rule without them is to require `batch_count`.
