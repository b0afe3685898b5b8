# `checkpoint` wrote through another user's links

Found by two independent testers (models). A group member replaced the pending manifest with a link, and the owner's private file received the manifest. In another user's directory, a dangling `rostrum-lock` made the command create a file elsewhere.

**Cause.** The command accepted any directory, and opened each file by its path.

**Fix.** It refuses another user's directory, makes its own private, and keeps the descriptor. Every open, rename, link and deletion is relative to that, so renaming the directory redirects nothing. The
workers and a restore refuse foreign files in the same way.

**Cost.** Two `stat` calls for each file. A checkpoint of another user must be copied before it is restored.

**Tests.** `test_checkpoint_overwrites_a_file_through_a_link.py` and `test_checkpoint_follows_a_link_of_another_user.py`.
