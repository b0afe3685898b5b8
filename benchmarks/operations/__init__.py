"""Times every client operation from C++, Python and the command line, beside its limit."""
