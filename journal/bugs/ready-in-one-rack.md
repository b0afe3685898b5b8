# `up` reported a space as ready that accepted no put

Found by an independent tester (a model). The first job spanned three racks, and the next had as many hosts in one.

**Cause.** Only `init` counted the failure domains.

**Fix.** `up` fails with at most `f` domains, and warns below `2f + 1`. Keeping the old labels was rejected, because they would claim a
protection that is gone.

**Cost.** The space still cannot resume in one rack. The error says so.

**Test.** `tests/regressions/launch/test_up_is_ready_but_no_put_works_in_one_rack.py`
