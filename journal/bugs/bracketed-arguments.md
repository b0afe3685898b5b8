# Bracketed arguments were rewritten

Found by an independent tester (a model). `rostrum run -- train.py --layers '[64,64]'` ran `--layers 64 64`.
`worker`, `subscribe` and every other option with several values had the same fault.

**Cause.** CLI11 expands `[a,b]` in such options, and has no switch for it.

**Fix.** A NUL, which no argument can contain, is appended to each argument that ends in a bracket, and every
option removes it after parsing. Splitting the arguments at `--` would have fixed only two commands.

**Cost.** None.

**Test.** `tests/regressions/launch/test_literal_input.py`
