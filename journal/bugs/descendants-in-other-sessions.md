# Descendants that called `setsid` survived into the next run

Found by an independent tester (a model). Workers like those of torchrun kept their cores and memory after
their launcher had failed.

**Cause.** Only the command's session was killed.

**Fix.** `rostrum run` is a child subreaper, and kills the processes that it has adopted until none is left.
It spares nodes, since killing those that a stage has started would lose their data.

**Cost.** A daemon that the command starts ends with its run.

**Test.** `tests/regressions/launch/test_run_descendants.py`

**Correction.** The first version also killed children that `run` had inherited through `exec`. Their sessions
are now spared. An independent tester (a model) found that;
`tests/regressions/launch/test_run_spares_inherited_children.py` shows it.
