/* A JVM agent that single-steps the threads which are sent SIGRTMIN + 4, and holds those that are
 * sent SIGRTMIN + 5. For Linux on x86-64.
 *
 * Its option is a file of 64-bit words that footprint.py has made: whether to go on, the number of
 * rows, and the rows. When the JVM ends, FILE.names gets the Java frames of each traced address. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <jvmti.h>
#include <jvmticmlr.h>
#include <signal.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <ucontext.h>
#include <unistd.h>

#define TRAP_FLAG 0x100
#define CODE_BYTES 16
#define PAGE_BYTES 4096

struct row {
  uint64_t registers[REG_RIP + 1];
  uint64_t thread;
  unsigned char code[CODE_BYTES];
};

static struct {
  volatile uint64_t on;
  uint64_t count;
  struct row rows[];
} *trace;

static uint64_t rows_max;
static __thread uint64_t thread_id __attribute__((tls_model("initial-exec")));
static FILE *names;
static uint64_t *addresses;
static size_t address_count;

static void begin_stepping(int signal, siginfo_t *info, void *context) {
  thread_id = gettid();
  ((ucontext_t *)context)->uc_mcontext.gregs[REG_EFL] |= TRAP_FLAG;
}

static void hold(int signal) {
  while (trace->on) {
    usleep(10000);
  }
}

static void step(int signal, siginfo_t *info, void *context) {
  greg_t *registers = ((ucontext_t *)context)->uc_mcontext.gregs;
  const unsigned char *code = (void *)registers[REG_RIP];
  /* A trap would end the process while signals are blocked. */
  int blocks = code[0] == 0x0F && code[1] == 0x05 && registers[REG_RAX] == SYS_rt_sigprocmask;
  uint64_t at = trace->on && !blocks ? __sync_fetch_and_add(&trace->count, 1) : rows_max;
  if (at >= rows_max) {
    registers[REG_EFL] &= ~TRAP_FLAG;
    return;
  }
  struct row *row = &trace->rows[at];
  size_t in_page = PAGE_BYTES - (uint64_t)code % PAGE_BYTES;
  memcpy(row->registers, registers, sizeof row->registers);
  memcpy(row->code, code, in_page < CODE_BYTES ? in_page : CODE_BYTES);
  row->thread = thread_id;
}

static int ascending(const void *one, const void *other) {
  return (*(uint64_t *)one > *(uint64_t *)other) - (*(uint64_t *)one < *(uint64_t *)other);
}

static size_t first_from(const void *address) {
  size_t low = 0, high = address_count;
  while (low < high) {
    size_t middle = (low + high) / 2;
    if (addresses[middle] < (uint64_t)address) {
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  return low;
}

static void name_frame(jvmtiEnv *jvm, jmethodID method) {
  jclass owner;
  char *type, *name;
  if (!(*jvm)->GetMethodDeclaringClass(jvm, method, &owner) &&
      !(*jvm)->GetClassSignature(jvm, owner, &type, NULL) &&
      !(*jvm)->GetMethodName(jvm, method, &name, NULL, NULL)) {
    fprintf(names, "\t%s%s", type, name);
  }
}

static void JNICALL name_method(jvmtiEnv *jvm, jmethodID method, jint size, const void *code,
                                jint map_length, const jvmtiAddrLocationMap *map, const void *info) {
  const jvmtiCompiledMethodLoadInlineRecord *inlined = info;
  int next = 0;
  for (size_t at = first_from(code); at < first_from((char *)code + size); at++) {
    /* An entry describes the instructions before its address. */
    while (next < inlined->numpcs && (uint64_t)inlined->pcinfo[next].pc <= addresses[at]) {
      next++;
    }
    fprintf(names, "%lu", addresses[at]);
    for (int i = 0; next < inlined->numpcs && i < inlined->pcinfo[next].numstackframes - 1; i++) {
      name_frame(jvm, inlined->pcinfo[next].methods[i]);
    }
    name_frame(jvm, method);
    fputc('\n', names);
  }
}

static void JNICALL name_stub(jvmtiEnv *jvm, const char *name, const void *code, jint size) {
  for (size_t at = first_from(code); at < first_from((char *)code + size); at++) {
    fprintf(names, "%lu\t%s\n", addresses[at], name);
  }
}

static void JNICALL name_all(jvmtiEnv *jvm, JNIEnv *jni) {
  size_t count = trace->count < rows_max ? trace->count : rows_max;
  addresses = calloc(count + 1, sizeof *addresses);
  for (size_t at = 0; at < count; at++) {
    addresses[at] = trace->rows[at].registers[REG_RIP];
  }
  qsort(addresses, count, sizeof *addresses, ascending);
  for (size_t at = 0; at < count; at++) {
    if (addresses[at] != addresses[at + 1]) {
      addresses[address_count++] = addresses[at];
    }
  }
  jvmtiEvent events[] = {JVMTI_EVENT_DYNAMIC_CODE_GENERATED, JVMTI_EVENT_COMPILED_METHOD_LOAD};
  for (int i = 0; i < 2; i++) {
    (*jvm)->SetEventNotificationMode(jvm, JVMTI_ENABLE, events[i], NULL);
    (*jvm)->GenerateEvents(jvm, events[i]);
    (*jvm)->SetEventNotificationMode(jvm, JVMTI_DISABLE, events[i], NULL);
  }
  fflush(names);
}

JNIEXPORT jint JNICALL Agent_OnLoad(JavaVM *vm, char *path, void *reserved) {
  int file = open(path, O_RDWR | O_CLOEXEC);
  off_t bytes = lseek(file, 0, SEEK_END);
  trace = mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  char *names_path;
  if (trace == MAP_FAILED || asprintf(&names_path, "%s.names", path) < 0 ||
      !(names = fopen(names_path, "we"))) {
    perror(path);
    return JNI_ERR;
  }
  rows_max = (bytes - sizeof *trace) / sizeof(struct row);
  int flags = SA_SIGINFO | SA_RESTART;
  sigaction(SIGTRAP, &(struct sigaction){.sa_sigaction = step, .sa_flags = flags}, NULL);
  sigaction(SIGRTMIN + 4, &(struct sigaction){.sa_sigaction = begin_stepping, .sa_flags = flags}, NULL);
  signal(SIGRTMIN + 5, hold);

  jvmtiEnv *jvm;
  (*vm)->GetEnv(vm, (void **)&jvm, JVMTI_VERSION_1_2);
  jvmtiEventCallbacks callbacks = {
      .VMDeath = name_all, .CompiledMethodLoad = name_method, .DynamicCodeGenerated = name_stub};
  (*jvm)->AddCapabilities(jvm, &(jvmtiCapabilities){.can_generate_compiled_method_load_events = 1});
  (*jvm)->SetEventCallbacks(jvm, &callbacks, sizeof callbacks);
  return (*jvm)->SetEventNotificationMode(jvm, JVMTI_ENABLE, JVMTI_EVENT_VM_DEATH, NULL);
}
