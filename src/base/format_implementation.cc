// Compiles fmt's formatting functions into each of Rostrum's binaries.
//
// A shared libfmt resolves its templates at load time, so it uses the instantiations of any library
// that was loaded first. Those in Debian 12's libspdlog are from an earlier fmt, and abort when
// "{:?}" formats text that ends in an incomplete UTF-8 sequence.

#ifdef FMT_SHARED
#include <fmt/format-inl.h>
#endif
