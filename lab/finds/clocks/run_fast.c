/* For LD_PRELOAD. Between two times of the monotonic clock, which the file $RAN_FAST holds in
 * nanoseconds, that clock runs fast by one part in 12, as it does while chrony slews it. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>

#define SECOND 1000000000L

static volatile const long *span;
static int (*real_time)(clockid_t, struct timespec *);
static int (*real_wait)(pthread_cond_t *, pthread_mutex_t *, const struct timespec *);

__attribute__((constructor)) static void begin(void) {
  real_time = dlsym(RTLD_NEXT, "clock_gettime");
  real_wait = dlsym(RTLD_NEXT, "pthread_cond_timedwait");
  span = mmap(0, 16, PROT_READ, MAP_SHARED, open(getenv("RAN_FAST"), O_RDONLY), 0);
}

static long gained(void) {
  struct timespec time;
  real_time(CLOCK_MONOTONIC, &time);
  long now = time.tv_sec * SECOND + time.tv_nsec;
  long until = now < span[1] ? now : span[1];
  return until > span[0] ? (until - span[0]) / 12 : 0;
}

static void add(struct timespec *time, long nanos) {
  long sum = time->tv_sec * SECOND + time->tv_nsec + nanos;
  time->tv_sec = sum / SECOND;
  time->tv_nsec = sum % SECOND;
}

int clock_gettime(clockid_t clock, struct timespec *time) {
  if (!span) begin();
  int result = real_time(clock, time);
  if (clock == CLOCK_MONOTONIC) add(time, gained());
  return result;
}

int pthread_cond_timedwait(pthread_cond_t *cond, pthread_mutex_t *lock, const struct timespec *end) {
  struct timespec real = *end;
  if (real.tv_sec < 1000000000) add(&real, -gained()); /* Later ones are of the wall clock. */
  return real_wait(cond, lock, &real);
}
