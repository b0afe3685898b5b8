# A burst queues at a member whose link was never measured (open)

`test_group_drains` was an expected failure in 0.3. It passed with the group assigner and lost its mark, and then failed in a full run. In 30 repetitions at a
load average of 70 to 80, 9 exceeded its 10 s. Some of the others passed only because `put_async` had blocked for 20 s before the clock started.

The test starts 32 puts of 8 MB at once, for two members, one behind 8 MB/s. About half are planned for that member. Those puts then either all complete
on another node at one moment, after 8 to 13 s, or wait for the slow link, up to 23 s. So the hedge rule does not act in time when many transfers
share the slow link; which of its conditions holds it back has not been traced. The mark is restored, and the test is otherwise unchanged.
