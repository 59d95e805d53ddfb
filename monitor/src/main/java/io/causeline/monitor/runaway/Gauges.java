package io.causeline.monitor.runaway;

import com.sun.management.ThreadMXBean;
import io.causeline.engine.host.HeapPool;
import io.causeline.engine.host.WorkGuard;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;

/**
 * What the {@link Lookout} reads of its process.
 *
 * @param freeBytes of the heap. Young objects count as free, since most are garbage
 * @param reservedBytes the heap that has been reserved for a kind of work, which it may thus take
 * @param allocatedBytes by a thread so far
 * @param cpuMicros of a thread so far
 */
public record Gauges(
    long heapBytes,
    LongSupplier freeBytes,
    ToLongFunction<WorkGuard.Kind> reservedBytes,
    ToLongFunction<Thread> allocatedBytes,
    ToLongFunction<Thread> cpuMicros) {

  public static Gauges ofThisProcess(HeapPool pool) {
    Runtime runtime = Runtime.getRuntime();
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    List<MemoryPoolMXBean> lasting =
        ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(it -> it.getType() == MemoryType.HEAP && it.isUsageThresholdSupported())
            .toList();
    return new Gauges(
        runtime.maxMemory(),
        () -> runtime.maxMemory() - lasting.stream().mapToLong(it -> it.getUsage().getUsed()).sum(),
        kind -> kind == WorkGuard.Kind.SLICE ? pool.heldBy(HeapPool.Use.LINKING) : 0,
        thread -> threads.getThreadAllocatedBytes(thread.getId()),
        thread -> threads.getThreadCpuTime(thread.getId()) / 1_000);
  }
}
