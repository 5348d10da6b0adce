// Each line of the file BAD_SECTOR_FILE is the inode of a file whose block at
// offset 64 KiB fails reads with EIO.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

enum { BAD_OFFSET = 65536, BLOCK_SIZE = 4096 };

static int has_bad_sector(int descriptor) {
  struct stat status;
  unsigned long inode;
  int is_listed = 0;
  FILE *file =
      fstat(descriptor, &status) ? NULL : fopen(getenv("BAD_SECTOR_FILE"), "r");
  while (file && fscanf(file, "%lu", &inode) == 1)
    is_listed |= inode == status.st_ino;
  if (file)
    fclose(file);
  return is_listed;
}

ssize_t pread64(int descriptor, void *buffer, size_t length, off_t offset) {
  if (offset < BAD_OFFSET + BLOCK_SIZE && BAD_OFFSET < offset + (off_t)length &&
      has_bad_sector(descriptor)) {
    errno = EIO;
    return -1;
  }
  ssize_t (*read_file)(int, void *, size_t, off_t) =
      dlsym(RTLD_NEXT, "pread64");
  return read_file(descriptor, buffer, length, offset);
}
