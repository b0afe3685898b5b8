# Records name their process

Seven bugs had one cause: a file of the space directory was trusted for its name, its existence or its age. Any process of a node's
name could have written it, also one that had been replaced, was refused, or never joined.

**Shutdown records** now have the process's socket name, which its contact has too, and its incarnation. The contact alone is not
enough: a replacement that never joins owns the contact, while the member that it was to replace still has the replicas. The map's
process id alone is not enough either: a failed start after a clean stop would void a true record, and a coordinator's map can be old.
So a process that has not joined inherits the incarnation of the record that it took, and `down` requires at least the map's.

**Which nodes need a host** cannot be derived from the nodes' own files, because a killed node writes nothing, and no node records
another's death. The controller's leader writes `members.json`. It is only a hint: a wrong one costs a failed `up`, and no data.
A space that 0.4 has stopped has none, and is still ranked by modification times.

**Deferring the contact until the join** was rejected. After a stop, the voters find each other through their new contacts.
