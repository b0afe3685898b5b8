# An import removed a consumer group

Found by an independent tester (a model). A group that was added after `create_stream` vanished, and its versions
retired.

**Cause.** The import accepted the target's first settings, and then forced its own.

**Fix.** An updated target must have the archive's first or last settings.

**Cost.** Update the stream after the import, not before it.

**Test.** `test_import_keeps_groups.py`.
