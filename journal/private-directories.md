# Private directories and trusted files

What Rostrum created was private, but it accepted any directory that existed, and opened paths again later. Testers used that in
five ways, from a swapped token to a command in `up-options.json`.

| Option | Result |
| --- | --- |
| Refuse a path with a group-writable parent, as sshd does | Not built. Project directories on clusters are group-writable. |
| Check each directory once, at the start | This was the design of 0.3. A member of the group renames the directory afterwards. |
| Keep one descriptor, and open everything relative to it | Not built for the space directory and the logs. They must work again after a remount, a restore or a deletion, all of which invalidate a descriptor. It suits short operations, for which `OpenPrivateDirectory` returns one. |
| Check at each open | Chosen. `OpenTrustedFile` opens the parent, checks its owner, opens the file relative to it, and checks the descriptor before it truncates or reads. |

Files of root are trusted, because root can do anything anyway. A user's own directory gets mode 0700 instead of a refusal, because
`mkdir` under the umask 002 is ordinary. A sticky directory is refused instead, so that `--space /tmp` as root changes nothing.
`SpaceDirectory::Open` changes the mode only once it has found a space, so a mistyped path keeps its own.

Whoever can write a parent can still rename the directory away, or exchange two directories of the same user. No check of owners detects that.
