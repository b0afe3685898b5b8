# Text that is not UTF-8 aborted the process

Found by an independent tester (a model). `rostrum drain` with a name that ends in an incomplete UTF-8
sequence aborted every node in turn, without a flush. A truncated recipe error and Latin-1 attributes did the
same to nodes and clients.

**Cause.** Debian 12's libspdlog exports instantiations of fmt's templates from an earlier fmt, whose `{:?}`
fails an assertion on such text. It loads before libfmt, so libfmt bound to them.

**Fix.** `src/base/format_implementation.cc` compiles fmt's functions into each of Rostrum's binaries.
Changing the link order would not have protected the client library inside an application that links spdlog,
and the header-only mode compiles fmt again in every file. `drain` and `node-remove` also validate the name.

**Cost.** One more translation unit.

**Test.** `tests/regressions/launch/test_invalid_utf8_node_name.py`,
`tests/regressions/launch/test_invalid_utf8_attributes.py`
