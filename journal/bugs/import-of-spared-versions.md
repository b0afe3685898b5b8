# An import retired the versions that a creation had spared

Found by an independent tester (a model). `create_stream(keep_last=1)` beside a silent shard spared three versions. An export and an import
left only the last, although nobody had passed `force`.

**Cause.** An import ends with a forced update to the archive's settings, which spares nothing.

**Fix.** A copy records whether the stream has a spared version. That update then sets `exempts_earlier_versions` in the same change.
The source's own flag would not do: it stays set on a stream that had no earlier versions, whose copy would then ignore `min_age` and `keep_steps`.

**Cost.** Log times do not carry over, so the new space spares all versions of such a copy, until a put, an acknowledgement or a forced update releases them.

**Test.** `test_import_keeps_spared_versions` in `test_first_stream_creation.py`, which failed before the change.
