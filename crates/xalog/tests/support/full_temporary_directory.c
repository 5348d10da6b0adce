// For LD_PRELOAD. The creation of a file under TMPDIR fails as on a full volume.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdlib.h>
#include <string.h>

int open64(const char *path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  mode_t mode = flags & O_CREAT ? va_arg(arguments, mode_t) : 0;
  va_end(arguments);
  const char *prefix = getenv("TMPDIR");
  if ((flags & O_CREAT) && strncmp(path, prefix, strlen(prefix)) == 0) {
    errno = ENOSPC;
    return -1;
  }
  return openat64(AT_FDCWD, path, flags, mode);
}
