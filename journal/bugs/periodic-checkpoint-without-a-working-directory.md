# `checkpoint --every` exited when its working directory was deleted

Found by an independent tester (a model).

**Cause.** Each round called the throwing `std::filesystem::absolute`, and the loop handled only a `Status`.

**Fix.** The command makes its path absolute once, and resolves leading `..` then. An exception fails only its round.

**Cost.** None.

**Test.** `test_periodic_checkpoint_exits_after_a_failure.py`.
