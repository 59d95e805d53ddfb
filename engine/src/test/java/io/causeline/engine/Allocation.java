package io.causeline.engine;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;

/** Measures work by the heap that it asks for, which no other load on the machine changes. */
final class Allocation {
  private Allocation() {}

  static long megabytesOf(Runnable work) {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    work.run();
    return (threads.getCurrentThreadAllocatedBytes() - before) >> 20;
  }
}
