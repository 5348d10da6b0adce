/* LD_PRELOAD library. Delays fsync and fdatasync by the milliseconds in the
 * file SLOW_SYNC_FILE, while it exists. */
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int sync_after_delay(long syscall_number, int descriptor) {
  const char *path = getenv("SLOW_SYNC_FILE");
  FILE *file = path ? fopen(path, "r") : NULL;
  int delay_ms = 0;
  if (file) {
    if (fscanf(file, "%d", &delay_ms) != 1)
      delay_ms = 0;
    fclose(file);
    usleep(delay_ms * 1000);
  }
  return syscall(syscall_number, descriptor);
}

int fsync(int descriptor) { return sync_after_delay(SYS_fsync, descriptor); }
int fdatasync(int descriptor) {
  return sync_after_delay(SYS_fdatasync, descriptor);
}
