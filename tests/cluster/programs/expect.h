/* Assertions for the tests of the C API. */
#pragma once

#include <rostrum/c.h>
#include <stdio.h>
#include <stdlib.h>

#define EXPECT(condition) check_condition(condition, #condition, __LINE__)
#define EXPECT_OK(call) EXPECT((call) == ROSTRUM_OK)

static const double kTimeout = 60;

static void check_condition(int condition, const char* text, int line) {
  if (condition) return;
  fprintf(stderr, "line %d: %s: %s\n", line, text, rostrum_get_error_message());
  exit(1);
}
