/* For LD_PRELOAD. It gives a process the clocks of a machine of its own, which the file $OWN_CLOCKS
 * describes. A JVM hangs if libfaketime changes its monotonic clock. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>

#define SECOND 1000000000L

/* In nanoseconds. The monotonic clock was `ahead` at the true time `since`, and gains `ppm`. */
static volatile const struct {
  long since, ahead, ppm, wall_ahead;
} *own;
static int (*real_time)(clockid_t, struct timespec *);
static int (*real_wait)(pthread_cond_t *, pthread_mutex_t *, const struct timespec *);

__attribute__((constructor)) static void begin(void) {
  real_time = dlsym(RTLD_NEXT, "clock_gettime");
  real_wait = dlsym(RTLD_NEXT, "pthread_cond_timedwait");
  own = mmap(0, sizeof *own, PROT_READ, MAP_SHARED, open(getenv("OWN_CLOCKS"), O_RDONLY), 0);
}

static long gained(void) {
  struct timespec time;
  real_time(CLOCK_MONOTONIC, &time);
  long passed = time.tv_sec * SECOND + time.tv_nsec - own->since;
  return own->ahead + (long)(passed * (own->ppm / 1e6));
}

static void add(struct timespec *time, long nanos) {
  long sum = time->tv_sec * SECOND + time->tv_nsec + nanos;
  time->tv_sec = sum / SECOND;
  time->tv_nsec = sum % SECOND;
}

int clock_gettime(clockid_t clock, struct timespec *time) {
  if (!own) begin();
  int result = real_time(clock, time);
  if (clock == CLOCK_MONOTONIC) add(time, gained());
  if (clock == CLOCK_REALTIME) add(time, own->wall_ahead);
  return result;
}

int pthread_cond_timedwait(pthread_cond_t *cond, pthread_mutex_t *lock, const struct timespec *end) {
  struct timespec real = *end;
  add(&real, real.tv_sec < 1000000000 ? -gained() : -own->wall_ahead);
  return real_wait(cond, lock, &real);
}
