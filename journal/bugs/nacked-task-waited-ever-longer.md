# A nacked task waited ever longer

Found by an independent tester (a model). Beside one busy member, the repeats of a task took 4 s, 16 s and over 25 s.

**Cause.** Each move doubled a name's wait before the next move, and a nack counted as two.

**Fix.** A failed delivery resets that count.

**Cost.** A repeat can still wait on a busy member for up to 2 s.

**Test.** `test_nacked_task_waits_on_a_busy_member.py`.
