# A checkpoint omitted the acknowledgements of collective readers

Found by an independent tester (a model). Reader 0 of 2 had acknowledged its steps and exited. After a restore, reader 1's acknowledgements consumed nothing.

**Cause.** The cut did not read the shard's table of partly acknowledged steps.

**Fix.** A stream's manifest has its groups with such steps, and their readers, so that a reader which restarts still receives its steps again. A step in which a reader had found a lost version is omitted, and is delivered again.

**Cost.** One appended field of the manifest.

**Test.** `test_checkpoint_omits_collective_acknowledgements.py`.
