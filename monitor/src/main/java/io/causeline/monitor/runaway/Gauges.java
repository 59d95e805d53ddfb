package io.causeline.monitor.runaway;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;

/**
 * What the {@link Lookout} reads of its process.
 *
 * @param freeBytes of the heap. Garbage does not count as free
 * @param allocatedBytes by a thread so far
 * @param cpuMicros of a thread so far
 */
public record Gauges(
    long heapBytes,
    LongSupplier freeBytes,
    ToLongFunction<Thread> allocatedBytes,
    ToLongFunction<Thread> cpuMicros) {

  public static Gauges ofThisProcess() {
    Runtime runtime = Runtime.getRuntime();
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    return new Gauges(
        runtime.maxMemory(),
        () -> runtime.maxMemory() - runtime.totalMemory() + runtime.freeMemory(),
        thread -> threads.getThreadAllocatedBytes(thread.getId()),
        thread -> threads.getThreadCpuTime(thread.getId()) / 1_000);
  }
}
