# Recovering a group whose majority restarted

## The problem

Raft assumes that a member never forgets a vote or an acknowledged entry. A node cannot tell that its
disk was rolled back, so every process takes a new member id, and the assumption holds per id. The
cost is that a group has no quorum once a majority has restarted, as after a power loss. It must then
recover with no operator, and `f` stale or empty disks must not cost a committed entry.

## Options

**A separate recovery protocol.** A coordinator collects the old logs, picks the newest and founds a
new group on it. I dropped this on paper. Two coordinators need ballots to exclude each other, members
that are still running need fencing, and a recovery that crashes halfway needs recovering. That is an
election again, with a second log per node beside it.

**An election with a larger quorum.** Chosen. Terms, votes and log comparison already do all of the
above. It is about 60 lines, in `src/raft/quorum.cc`.

## The rule

For `n` voters with majority `q`, a *recovery quorum* is `r = n - q + f + 1` nodes: 4 of 5 for `f = 1`.
It shares at least `f + 1` nodes with every majority.

1. A restarted member keeps the node's log, term and vote, and answers vote requests as usual.
2. A candidate wins in the ordinary way with a majority of the *ids* in its configuration.
3. Otherwise it wins with a recovery quorum of the configuration's *nodes*, whatever their ids, of
   which at most `f` report an empty disk. A joint configuration needs that of both sets.
4. The winner of rule 3 appends the same configuration with the ids that voted, marked *recovering*.
   While that is a log's latest configuration, commits and elections need `r` of its ids.
5. A removed member erases its log but keeps a *vote floor*: a committed position, not below the end
   of that log, which it uses in place of the log's end when it votes.

## Why it is safe

Call a disk stale from the time it loses synced state until its node's new id is in a committed
configuration. Assume that at most `f` of a group's disks are stale during any one election.

Raft's proofs use one property of quorums: any two that can be active together share a member that
remembers what it did in the first when it acts in the second. There are two cases.

- *Both are majorities of ids*, of the same or adjacent configurations. They share an id, and an id
  never forgets. This holds with any number of stale disks.
- *One is a recovery quorum.* A recovery changes ids and never nodes, and every change of nodes goes
  through a joint configuration. So the other quorum contains a majority of one of the same sets of
  nodes. They share `f + 1` nodes, and one of those has an intact disk. Its new process inherited the
  term, the vote and the log, so it acts as its predecessor would have.

A configuration and its successor after a recovery can have disjoint ids, so the first case does not
connect them. Rule 4 does: the successor is appended only after the recovering configuration is on `r`
nodes, and from then on no candidate without it can collect a majority.

A candidate with an outdated configuration `C` cannot win either. The entry that ended `C` committed on
a majority of `C`'s nodes. Each of them has that entry or a later floor, unless it is stale, and a
recovery quorum includes `f + 1` of them.

## What the first version of the rule got wrong

The first three were found on paper. `tests/simulation/mutations.toml` removes each safeguard again.

- **A plain majority committed the new configuration.** Z votes for Y in term 6, is rolled back, and
  votes for X in term 5. X has four votes, because W votes for X and then for Y. Y leads with {Y, Z, W}.
  X commits on {X, Z, V}, which shares only Z with Y's quorum, and Y overwrites that entry. One stale
  disk is enough. Hence rule 4.
- **Removed members simply deleted their logs.** After a few replacements, the nodes of an old
  configuration look like empty disks, and a member that was down all that time could revive it.
  Hence rule 5.
- **Single-member changes.** A recovery quorum of 4 voters (3) and a majority of 5 (3) may share one
  node. Joint configurations removed that case.
- **A group started with one voter.** If that node's log was rolled back or corrupted to its first
  entry, it was its own recovery quorum. I first patched this by listing the intended voters in that
  entry. Then the whole-system simulator found that a founder that restarts during `init` dares not
  bootstrap again, so its shard never forms. One change fixed both: founding is a recovery election in
  which every disk may be empty and every vote is needed. A group now starts with all its voters, and
  bootstrapping is safe to repeat.

## Beyond the tolerance

This section predates the rule by domains in `voter-faults.md`.
A rack can hold two of five voters, so rolling back one rack can make two disks stale. If the other
three are running, an ordinary election is safe, but a recovery election could overtake it: two
rolled-back and two lagging nodes are four votes. A candidate therefore tries a recovery that is not
unanimous only from its third attempt, at least 300 ms later. This is timing and not a guarantee.

The same preference protects availability. At first a candidate took whichever quorum completed first.
After one rack restarted, that could be four votes including its two voters, and rule 4 then required
four of five until the next entry committed. One seed in 101,500 killed the rack in that millisecond,
and the three healthy voters could not elect. An election now counts restarted members only if its
pre-vote, with time for every reply, found no ordinary majority.

A member that sees a leader contradict one of its committed entries stops with an error.

## A clean stop

The plan was for `down` to collect every group's final position. It turned out simpler for each node to
record its own members' ids, votes and last positions in the space directory. If its disk matches at
the next start, nothing was forgotten, so the member keeps its id and this is ordinary Raft: a plain
majority suffices. The node deletes the record before it uses it, or a later rollback to exactly that
state would pass the check.

## A promotion that raced with a removal

One system seed in 20,000 left the controller without a leader although only one rack had failed. A death
shrank the group from five voters to three, and the node's return 5 ms later grew it again. The leader had sent
both removed members a `RemovalNotice`, and then promoted them on acknowledgements that they had sent before
it arrived. They erased their logs and took new member ids. With a third voter dead, the new configuration had
two valid members of five, and the old one of three needs every member to recover.

I first suspected the restart phase, because the symptom was a node that was never declared dead. Logging
each candidate's configuration showed the stale ids.

A member obeys a notice only if its log ends at or before the notice's index. So the leader now promotes only a
member that has acknowledged a later entry than its last notice, and appends an empty entry if there is none.
Notices of earlier leaders were already covered, since a learner must have this term's first entry.
