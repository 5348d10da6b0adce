// For LD_PRELOAD. Adds the seconds in CLOCK_OFFSET_S to the wall clock.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <time.h>

static __typeof__(&clock_gettime) real_clock_gettime;
static long offset_s;

int clock_gettime(clockid_t clock, struct timespec *time) {
  // The first call precedes the first thread.
  if (!real_clock_gettime) {
    offset_s = atol(getenv("CLOCK_OFFSET_S"));
    real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
  }
  int result = real_clock_gettime(clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec += offset_s;
  return result;
}
