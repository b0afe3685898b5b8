# A worker that died between two rounds hung all ranks

**Found by:** An independent tester (a model).

**Symptom:** One rank raised, and its next call began an all-gather while rank 0 was in a broadcast.

**Cause:** PyTorch's `SIGCHLD` handler raises wherever the main thread is, and only errors of a load were passed on.

**Fix:** Every step exchanges one tagged message, which no signal handler can interrupt, and any error takes its place. See [the dataset's steps](../dataset-steps.md).

**Cost:** One short-lived thread for each batch, and one more all-gather for each poll. On an oversubscribed machine, a batch of 32 small samples took 2.4 to 2.5 ms instead of 1.0 to 1.7.

**Test:** `tests/regressions/clients/test_killed_worker_of_a_waiting_rank_desynchronizes_the_ranks.py`, `tests/cluster/test_dataset_model.py`.
