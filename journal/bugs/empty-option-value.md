# An unset shell variable deleted another space

Found by an independent tester (a model). `down --discard --space "$TRIAL"` deleted the space in `$ROSTRUM_SPACE`. `--until-consumed
"$GROUP"` made a stream without a group, and `--until-consumed= --durability=disk` a group named `--durability=disk`.

**Cause.** Each command took an empty string for an omitted option, and CLI11 takes the next argument as the value of `--name=`. Its
delimiter also drops empty elements.

**Fix.** `ParseLiteralArguments` refuses an empty value of every option, and a separate value that is the name of another option, which is
what an unquoted variable leaves. The group options split their lists themselves.

**Cost.** A script that passes `--rack ""` or `--node ""` for the default must omit the option.

**Test.** `tests/regressions/launch/test_empty_option_value_discards_the_default_space.py`
