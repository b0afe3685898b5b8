# Unavailable names delayed healthy ones

Found by an independent tester (a model). While outputs awaited regeneration, a readable version arrived after 22 s, or
not within 40 s.

**Cause.** They took the shard's credit, and each took a turn of one second to open.

**Fix.** A name without a responsive holder counts as saturated, and opens without a turn.
Comparing only the number of saturated names then delayed a healthy one by 3.7 s, so the sets are compared.

**Cost.** About 190 such names with a backlog in one shard still take its credit.

**Test.** `test_unavailable_names.py`.
