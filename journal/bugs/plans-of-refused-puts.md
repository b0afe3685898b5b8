# After a full space, idle members looked busy, and the backlog never drained

Found in the campaign on 200 nodes, and traced on one machine by an independent tester (a model). After a stall that filled the space, half of the
members were idle while one had nearly every version, and the producers stayed blocked.

**Cause.** Each attempt of a put that waits for capacity has another object id, five times a second, and each asked the assigner for a plan. Only an
arrival or the expiry removed a plan, and the expiry grew with the other plans. Idle members had up to 960, which counted as work. A restarted member had none.

**Fix.** Two rules, for the two ends:

- A put asks at its first attempt, and again only once an attempt has its reservations. This also ends 3,000 requests a second from 600 blocked
  producers, their entries in the dispatchers, and the false intervals in `PutSchedule`.
- The assigner drops a plan that has no running transfer once its name has a later one. That covers aborted puts and crashed producers, which no
  message of a put could.

**Rejected.** Naming the replaced object in each request keeps exactly one plan, but one that is always too new to have been reported, so its member counts
as receiving and takes no backlog. A notice that withdraws a plan can overtake the request that creates it.

**Cost.** A put that has waited starts towards the remembered consumer, and changes its target if the plan differs.

**Result.** With 5 members and 10 names of 64 MiB every 2 s, the group processes 51 versions while 50 are due, against 26 to 31.

**Tests.** `GroupBalancingTest.AbandonedPutsDoNotCountAsWork`, `test_refused_puts_make_idle_members_look_busy.py`.
