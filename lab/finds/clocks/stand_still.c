/* For LD_PRELOAD. It takes the seconds in the first byte of the file $STOOD_STILL off the monotonic
 * clock, as a pause of a virtual machine does. A JVM hangs if libfaketime changes that clock. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>

static volatile const unsigned char *seconds;
static int (*real_time)(clockid_t, struct timespec *);
static int (*real_wait)(pthread_cond_t *, pthread_mutex_t *, const struct timespec *);

__attribute__((constructor)) static void begin(void) {
  real_time = dlsym(RTLD_NEXT, "clock_gettime");
  real_wait = dlsym(RTLD_NEXT, "pthread_cond_timedwait");
  seconds = mmap(0, 1, PROT_READ, MAP_SHARED, open(getenv("STOOD_STILL"), O_RDONLY), 0);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
  if (!seconds) begin();
  int result = real_time(clock, time);
  if (clock == CLOCK_MONOTONIC) time->tv_sec -= *seconds;
  return result;
}

int pthread_cond_timedwait(pthread_cond_t *cond, pthread_mutex_t *lock, const struct timespec *end) {
  struct timespec real = *end;
  if (real.tv_sec < 1000000000) real.tv_sec += *seconds; /* Later ones are of the wall clock. */
  return real_wait(cond, lock, &real);
}
