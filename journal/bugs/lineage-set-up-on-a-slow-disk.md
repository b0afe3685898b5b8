# A lineage scenario could not start on a slow disk

`test_retired_input_is_freed_after_its_output_takes_replicas` failed once on a busy machine, before it had done anything else: for 10 s, each put of its output took at
least 0.4 s and got replicas. No node was suspect. The space had needed 2.4 s to start, where 0.1 s is usual, so its syncs were probably slow.

That fallback is documented: the pin of an input is a commit, which must end within a tenth of `failure_timeout`. With a delay in every `fdatasync` for 15 s:

| Delay | A plain commit | Result |
| --- | --- | --- |
| 150 ms | | The first put relies on lineage |
| 250 ms | 0.5 s | The sixth does |
| 350 and 450 ms | 0.7 and 0.9 s | The same failure |

So the helper's 10 s asserted a speed of the disk. They now restart when the retirement of a rejected output, which is also one commit, is late too, up to the usual 60 s of a wait.
While commits are in time, the limit is unchanged, and each fallback still needs a late answer or a suspicion.
