// An LD_PRELOAD library that delays fsync, fdatasync and writes with O_DSYNC or O_SYNC. The file
// that SYNC_DELAY_FILE names holds the delay, as a uint32 of milliseconds, and may change.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

static volatile uint32_t *delay_ms;

__attribute__((constructor)) static void map_delay_file(void) {
  const char *path = getenv("SYNC_DELAY_FILE");
  int descriptor = path ? open(path, O_RDONLY) : -1;
  if (descriptor >= 0) {
    delay_ms = mmap(0, 4, PROT_READ, MAP_SHARED, descriptor, 0);
    close(descriptor);
  }
}

static void apply_delay(void) {
  if (delay_ms && *delay_ms) {
    usleep(*delay_ms * 1000);
  }
}

int fsync(int descriptor) {
  apply_delay();
  return syscall(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) {
  apply_delay();
  return syscall(SYS_fdatasync, descriptor);
}

ssize_t write(int descriptor, const void *data, size_t size) {
  if (delay_ms && *delay_ms) {
    int flags = fcntl(descriptor, F_GETFL);
    if (flags >= 0 && (flags & O_DSYNC)) {
      apply_delay();
    }
  }
  return syscall(SYS_write, descriptor, data, size);
}
