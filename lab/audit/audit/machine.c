/* For LD_PRELOAD: a wall clock and a disk of a process's own. The file $MACHINE holds their settings.
 * The monotonic clock is left alone, and so are reads and writes that are never synced. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

#define REAL(name) static __typeof__(name) *real; if (!real) real = dlsym(RTLD_NEXT, #name)
#define FILES 4096

struct settings { long clock_ahead, syncs_a_second, bytes_a_second; };

static volatile const struct settings *settings(void) {
  static void *mapped;
  if (!mapped) mapped = mmap(0, 4096, PROT_READ, MAP_SHARED, open(getenv("MACHINE"), O_RDONLY), 0);
  return mapped;
}

int clock_gettime(clockid_t clock, struct timespec *time) {
  REAL(clock_gettime);
  int result = real(clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec += settings()->clock_ahead;
  return result;
}

int gettimeofday(struct timeval *restrict time, void *restrict zone) {
  REAL(gettimeofday);
  int result = real(time, zone);
  time->tv_sec += settings()->clock_ahead;
  return result;
}

int pthread_cond_timedwait(pthread_cond_t *cond, pthread_mutex_t *lock, const struct timespec *end) {
  REAL(pthread_cond_timedwait);
  struct timespec true_end = *end;
  /* Earlier ones are of the monotonic clock. */
  if (end->tv_sec > 1000000000) true_end.tv_sec -= settings()->clock_ahead;
  return real(cond, lock, &true_end);
}

/* Syncs take turns, and each also pays for what its file has grown by since the last. */
static void wait_for_disk(int descriptor) {
  static pthread_mutex_t disk = PTHREAD_MUTEX_INITIALIZER;
  static struct { ino_t inode; off_t size; } synced[FILES];
  struct stat file;
  if (fstat(descriptor, &file) != 0) return;
  pthread_mutex_lock(&disk);
  int i = file.st_ino % FILES;
  long grown = file.st_size - (synced[i].inode == file.st_ino ? synced[i].size : 0);
  synced[i].inode = file.st_ino;
  synced[i].size = file.st_size;
  struct settings now = *settings();
  if (now.syncs_a_second && now.bytes_a_second) {
    long micros = 1000000 / now.syncs_a_second + (grown > 0) * grown * 1000000 / now.bytes_a_second;
    for (; micros > 0 && settings()->syncs_a_second; micros -= 10000) usleep(10000);
  }
  pthread_mutex_unlock(&disk);
}

int fsync(int descriptor) {
  REAL(fsync);
  wait_for_disk(descriptor);
  return real(descriptor);
}

int fdatasync(int descriptor) {
  REAL(fdatasync);
  wait_for_disk(descriptor);
  return real(descriptor);
}
