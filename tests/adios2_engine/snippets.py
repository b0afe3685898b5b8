"""Programs for `Workspace.start_python` that several test modules use."""

# Writes one step for each of the `values`, and pauses before the `pause_value`.
WRITER = """
engine = io.open("field.bp", getattr(Mode, options.get("mode", "Write")))
for value in options["values"]:
    if value == options.get("pause_value"):
        pause()
    write_step(engine, value)
engine.close() if options.get("closes", True) else exit_without_close()
"""
# Prints the number and the first element of each step.
READER = """
Path("opening").touch()
with io.open("field.bp", Mode.Read) as engine:
    for step in iterate_steps(engine):
        print_record([step, read_array(engine)[0]])
"""
