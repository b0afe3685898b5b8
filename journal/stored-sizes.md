# Nothing that is written may be unreadable

**Problem.** Testers found three readers with a limit that their writers lacked: [snapshot parts](bugs/snapshot-part-above-the-read-limit.md), in the file and on the
network, and [a name's history](bugs/checkpoint-of-a-long-name.md). This is the audit of the others.

| Data | Before | Now |
| --- | --- | --- |
| Snapshot part or footer, of a shard or the controller | Read up to 256 MiB, sent up to 64 MiB | No limit, and sent in fragments |
| Part of a cut | Four in one reply | Fragments |
| Log entry | Appended at any size, but never replicated above a frame | Refused above 60 MiB |
| Log segment | Read up to 1 GiB | No limit |
| Saved logs | Records of 4 MiB | Unchanged |
| Manifest of an archive or a checkpoint | No limit | Unchanged |
| History of a name | One message | Pages |
| Runs and rollbacks of a stream | One message | The checkpoint or export fails above 59 MiB, which takes about a million runs |

**Options.** Paging each table bounds the loop's steps, but leaves single large rows and the files of earlier releases. Fragments cover every size, but not the time that
encoding takes. So the transport has fragments, and the only table of the header that grew without a limit, the runs, became rows.

**Admission in the log.** [A replay](bugs/replay-of-a-full-shard-of-release-2.md) still evaluates the memory estimate. Logging the leader's verdict instead would allow the estimate to change, but
the leader would have to predict the memory of its pending entries, and the old rules would stay for old logs anyway. It was not built. The estimate uses no `sizeof`, and
`tests/golden/test_full_shard.py` fails if it changes for a release's entries.
