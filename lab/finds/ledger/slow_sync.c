/* A disk fault: one fsync of a copied ledger file hangs for as long as the file $HANG exists.
 * The file $HANG.begun says that it has begun. Nothing else is changed. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

int fsync(int fd) {
  char link[64], path[4096] = "", begun[4096];
  struct stat file;
  const char *hang = getenv("HANG");
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (hang && readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/ledger/scratch/") &&
      fstat(fd, &file) == 0 && S_ISREG(file.st_mode) &&
      (fcntl(fd, F_GETFL) & O_ACCMODE) == O_RDONLY) {
    snprintf(begun, sizeof begun, "%s.begun", hang);
    int first = open(begun, O_CREAT | O_EXCL | O_WRONLY, 0600);
    if (first >= 0) {
      close(first);
      while (access(hang, F_OK) == 0) usleep(50000);
    }
  }
  return ((int (*)(int))dlsym(RTLD_NEXT, "fsync"))(fd);
}
