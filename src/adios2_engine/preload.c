/* `rostrum adios2 run` preloads this library into every process, also into shells and launchers. It
 * therefore depends only on libc, and loads the engine when a process creates its first ADIOS2 IO.
 */
#define _GNU_SOURCE /* NOLINT(readability-identifier-naming) */
#include <dlfcn.h>
#include <limits.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

/* adios2::core::IO::IO(ADIOS&, std::string, bool, std::string). Strings are passed by address. */
#define IO_CONSTRUCTOR \
  "_ZN6adios24core2IOC1ERNS0_5ADIOSENSt7__cxx1112basic_stringIcSt11char_traitsIcESaIcEEEbS9_"
/* adios2::core::RegisterMPIEngines(), which ADIOS2 calls when it first receives a communicator. */
#define MPI_REGISTRATION "_ZN6adios24core18RegisterMPIEnginesEv"
typedef void MpiRegistration(void);
typedef void IoConstructor(void* io, void* adios, void* name, bool is_in_file, void* language);
typedef void EngineRegistration(const char* replaced_types);

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static IoConstructor* original_constructor = NULL;
static EngineRegistration* register_engine = NULL;
static const char* replaced_types = NULL;

/* NOLINTBEGIN(concurrency-mt-unsafe) */

/* Continuing without the engine would send the data through the engine that it replaces. */
__attribute__((format(printf, 1, 2), noreturn)) static void ExitWithError(const char* format, ...) {
  va_list arguments;
  va_start(arguments, format);
  vfprintf(stderr, format, arguments);
  va_end(arguments);
  _exit(1);
}

/* Python loads ADIOS2 outside the global scope, so RTLD_NEXT would not find it. */
static void* OpenLibraryAt(const void* address, Dl_info* library) {
  return dladdr(address, library) == 0 ? NULL : dlopen(library->dli_fname, RTLD_NOW | RTLD_NOLOAD);
}

static void LoadEngine(const void* address_in_adios2) {
  Dl_info library = {"?"};
  void* adios2 = OpenLibraryAt(address_in_adios2, &library);
  const int* major = adios2 == NULL ? NULL : dlsym(adios2, "adios2_version_major");
  const int* minor = adios2 == NULL ? NULL : dlsym(adios2, "adios2_version_minor");
  if (major == NULL || minor == NULL) {
    ExitWithError("rostrum: %s is not ADIOS2 2.11 or 2.12\n", library.dli_fname);
  }

  const char* directory = getenv("ROSTRUM_ADIOS2_DIRECTORY");
  replaced_types = getenv("ROSTRUM_ADIOS2_REPLACE");
  if (directory == NULL || replaced_types == NULL) {
    ExitWithError(
        "rostrum: the launcher has passed on LD_PRELOAD, but not ROSTRUM_ADIOS2_DIRECTORY and "
        "ROSTRUM_ADIOS2_REPLACE\n");
  }
  char path[PATH_MAX];
  snprintf(path, sizeof path, "%s/engine-%d.%d.so", directory, *major, *minor);
  if (access(path, F_OK) != 0) {
    ExitWithError(
        "rostrum: the program uses ADIOS2 %d.%d (%s), for which no engine is built; run `rostrum "
        "adios2 build` with that --prefix\n",
        *major, *minor, library.dli_fname);
  }
  void* engine = dlopen(path, RTLD_NOW);
  register_engine = engine == NULL ? NULL : dlsym(engine, "rostrum_register_adios2_engine");
  if (register_engine == NULL) ExitWithError("rostrum: cannot load the engine: %s\n", dlerror());
  register_engine(replaced_types);
  original_constructor = dlsym(adios2, IO_CONSTRUCTOR);
}

/* NOLINTEND(concurrency-mt-unsafe) */

IoConstructor ConstructIo __asm__(IO_CONSTRUCTOR);

void ConstructIo(void* io, void* adios, void* name, bool is_in_file, void* language) {
  pthread_mutex_lock(&mutex);
  if (original_constructor == NULL) LoadEngine(__builtin_return_address(0));
  pthread_mutex_unlock(&mutex);
  original_constructor(io, adios, name, is_in_file, language);
}

MpiRegistration RegisterMpiEngines __asm__(MPI_REGISTRATION);

/* The original registers ADIOS2's own "ssc", which would replace that of a loaded engine. */
void RegisterMpiEngines(void) {
  Dl_info library = {"?"};
  void* adios2 = OpenLibraryAt(__builtin_return_address(0), &library);
  MpiRegistration* original = adios2 == NULL ? NULL : dlsym(adios2, MPI_REGISTRATION);
  if (original == NULL) ExitWithError("rostrum: %s is not ADIOS2 with MPI\n", library.dli_fname);
  pthread_mutex_lock(&mutex);
  original();
  if (register_engine != NULL) register_engine(replaced_types);
  pthread_mutex_unlock(&mutex);
}
