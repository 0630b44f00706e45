// A preloaded library that limits the writes of its process to SLOW_DISK_MB_PER_S. A direct write
// occupies the disk at once, and a buffered write at the next sync of its descriptor. Reads are
// free.
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { kDescriptorCount = 4096, kSyncLatencyNs = 1000000, kNsPerSecond = 1000000000 };

static atomic_size_t unsynced_bytes[kDescriptorCount];

/// Returns the time at which the disk has written byte_count after all earlier requests.
static long long enqueue_write(size_t byte_count) {
  static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
  static long long idle_time_ns;
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  const long long now_ns = (long long)now.tv_sec * kNsPerSecond + now.tv_nsec;
  const long long duration_ns = 1e3 * byte_count / atof(getenv("SLOW_DISK_MB_PER_S"));
  pthread_mutex_lock(&mutex);
  const long long end_ns = (idle_time_ns > now_ns ? idle_time_ns : now_ns) + duration_ns;
  idle_time_ns = end_ns;
  pthread_mutex_unlock(&mutex);
  return end_ns;
}

static void sleep_until(long long time_ns) {
  const struct timespec time = {time_ns / kNsPerSecond, time_ns % kNsPerSecond};
  clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &time, NULL);
}

ssize_t pwrite64(int descriptor, const void* bytes, size_t byte_count, off64_t offset) {
  long long end_ns = 0;
  if (fcntl(descriptor, F_GETFL) & O_DIRECT) {
    end_ns = enqueue_write(byte_count);
  } else {
    unsynced_bytes[descriptor % kDescriptorCount] += byte_count;
  }
  const ssize_t result = syscall(SYS_pwrite64, descriptor, bytes, byte_count, offset);
  if (end_ns > 0) sleep_until(end_ns);
  return result;
}

ssize_t pwrite(int descriptor, const void* bytes, size_t byte_count, off_t offset) {
  return pwrite64(descriptor, bytes, byte_count, offset);
}

int fdatasync(int descriptor) {
  const long long end_ns =
      enqueue_write(atomic_exchange(&unsynced_bytes[descriptor % kDescriptorCount], 0));
  const int result = syscall(SYS_fdatasync, descriptor);
  sleep_until(end_ns + kSyncLatencyNs);
  return result;
}
