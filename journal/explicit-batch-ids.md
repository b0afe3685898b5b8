# The caller names the trained batches

**Problem.** `commit()` had to know which of the yielded batches were trained. Six modules (776 lines) guessed that from the caller's bytecode, from `zip` objects found through
`gc.get_referrers`, and from Lightning's local variables. `if step >= n: break` still retired one untrained batch in each epoch, and so did a `zip` after `gc.freeze()`. No inspection can
tell a batch that was taken from one that was trained. A plain loop over three epochs that never committed got [10, 0, 0] batches.

**Decision.** `load_batches` yields `(batch_id, batch)`, `commit` takes ids, and each `iter()` begins an epoch. The six modules are gone; `66f9ddb` is the last release with them.

| Question | Options | Choice |
| --- | --- | --- |
| What is an id? | An index from 0; an index plus a random base for each dataset | The random base. With indexes, Lightning's `batch_idx`, an id restored from a checkpoint, or one of the validation dataset would silently commit another batch. |
| Where does an epoch start? | List the backlog again from its first name; put the uncommitted samples before the rest | The second. The first needs no exchange of keys, but short epochs over 600 names would train only the first names. |
| An id of an earlier epoch | Refuse it; ignore it; honour it | Honour it, because a checkpoint every n steps crosses epochs. The samples may be planned again on another rank by then, so such a commit ends the round, and the planner drops them. |
| An iterator of an earlier epoch | End it; raise; continue | Continue, from the same queue, as after a `next(iter(batches))` that only inspects a batch. |
| The order of the window | Of the commits; of the ids | Of the ids. Otherwise a commit out of order acknowledges a sample that a planned replay needs. |

**A wrong guess.** Explicit epochs were expected to end the hang of DDP ranks that wrap their batches differently. They do for a progress bar, whose `__iter__` calls ours. A kept *generator* is
exhausted by the first end, so its rank never calls again, while the others begin an epoch and wait in its collective. After a closed stream has ended with everything committed, an epoch is therefore
known to be empty without a collective. A purely local check would add a hang to correct programs, because a `reopen_stream` can fall between two ranks' checks. So the first rank's answer goes into
the process group's store, and the others adopt it. After an `idle_timeout` nothing can be known, and a rank that stops iterating is the program's error, as with any collective.

**Random numbers.** Each round called `iter(DataLoader)`, which draws a seed from the global generator, so dropout depended on how the samples' arrival cut the rounds. A private generator fixes the
training process but not the workers: a round restarts at worker 0, and discards what was prefetched. A worker therefore seeds its three global generators for each batch.

**Tests.** `tests/cluster/programs/torch_cases.py`, `tests/regressions/clients/test_dataset_faults.py` and `test_differently_wrapped_ranks.py`. `tests/cluster/test_pytorch_manual.py` runs the manual's loops
with real Lightning, on one rank and two. They passed with PyTorch 1.13 and Lightning 2.2, and with 2.13 and 2.6.
