# A checkpoint moved objects between nodes

Found by an independent tester (a model). With many versions of each name, 37% to 60% of the saved bytes crossed the network.

**Cause.** The workers' gets of consecutive versions triggered the node's read-ahead, for versions that other nodes were saving.

**Fix.** The get of a pinned object triggers none.

**Cost.** A recipe's inputs are not read ahead either.

**Test.** `test_checkpoint_moves_objects_between_nodes.py`.
