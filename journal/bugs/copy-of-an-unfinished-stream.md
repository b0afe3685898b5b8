# `export` and `checkpoint` saved a partly imported stream as a whole one

Found by an independent tester (a model). A checkpoint during an import had 335 of 1,500 steps and no retention, and its restore gave no warning.
`export` did the same in a space whose restore had been killed.

**Cause.** An import removes the retention until its end, which nothing recorded. Only `up` and `checkpoint` read the marker of an unfinished restore.

**Fix.** `export` reads that marker. The home shard records that an import is unfinished, and the importer renews its reservation twice a second.
A cut that finds a renewal of the last 5 s is repeated, and fails after its last attempt. The attempts take longer than that, so a killed import cannot fail the job's last checkpoint.

After an interrupted import, `export` fails without `--skip-lost`, because it could replace the whole archive. `checkpoint` saves the stream with a flag and a warning,
which a restore repeats and keeps. A refusal would end the checkpoints of every stream, and an omission would drop what was put to this one since. An earlier build's import
sets no flag, and counts as finished whether or not it was.

**Cost.** Appended fields, and two log entries per second of an import. Checkpoints fail during a long import, unless `--stream` omits it. An importer that
is paused or cut off for 5 s counts as interrupted meanwhile. A stream whose interrupted import was never deleted stays partial in its checkpoints, as it is in the space.

**Test.** The four tests of `test_copy_of_an_unfinished_stream.py` failed before.
