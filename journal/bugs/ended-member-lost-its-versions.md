# An ended member lost its versions in progress at a reopening

Found by an independent tester (a model). After `reopen_stream`, a second member received what an ended one
still processed. An earlier, unreleased fix had caused that.

**Cause.** To take no names of the reopened stream, the ended member unregistered.

**Fix.** A member that ends with unacknowledged versions stays registered, reports its end, and grants no
credit. The leader assigns it nothing, and takes each name away once what it has received is acknowledged.

**Cost.** Its registration lasts until `close`. New versions of a name wait for the ended member's
acknowledgement or `close`.

**Test.** `test_ended_member_loses_versions_in_progress.py`.
