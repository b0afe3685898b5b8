# An import succeeded, and its versions retired

Found by an independent tester (a model). The archive of an undeclared stream was imported into a stream with `keep_last=1`. The command printed "Copied 10 versions", and nine had retired.

**Cause.** The import compared and suspended the target's settings only if the archive had any.

**Fix.** Such an archive is refused if the target has a retention condition or `max_bytes`. The import checks again at its end, because another client can create the stream meanwhile. Protection and durability may differ, since they retire nothing.

**Cost.** One more request for each import of an undeclared stream.

**Test.** `test_import_retires_versions_of_an_undeclared_stream.py`.
