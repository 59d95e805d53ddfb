package io.causeline.monitor;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Method;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.ObjectName;
import org.jspecify.annotations.Nullable;

/**
 * Has the system back the heap's pages with memory, while the heap is in use. The JVM can do that
 * only before it starts, which would keep a monitor away for up to a minute.
 */
final class HeapPages {
  private static final int PAGE_BYTES = 4096;
  private static final Pattern RANGE =
      Pattern.compile("garbage-first heap .*\\[0x(\\p{XDigit}+), 0x(\\p{XDigit}+)\\)");

  private final long start;
  private final long end;
  private final Object unsafe;
  private final Method compareAndSet;

  private HeapPages(long start, long end) throws ReflectiveOperationException {
    this.start = start;
    this.end = end;
    Class<?> type = Class.forName("jdk.internal.misc.Unsafe");
    unsafe = type.getMethod("getUnsafe").invoke(null);
    compareAndSet =
        type.getMethod("compareAndSetInt", Object.class, long.class, int.class, int.class);
  }

  /** Null unless all of the heap is mapped for good, as monitor.options has it. */
  static @Nullable HeapPages ofThisProcess() {
    var options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    if (!options.getVMOption("MaxHeapFreeRatio").getValue().equals("100")) {
      return null;
    }
    try {
      var commands = new ObjectName("com.sun.management:type=DiagnosticCommand");
      Object info =
          ManagementFactory.getPlatformMBeanServer().invoke(commands, "gcHeapInfo", null, null);
      Matcher range = RANGE.matcher(info.toString());
      if (!range.find()) {
        return null;
      }
      long start = Long.parseUnsignedLong(range.group(1), 16);
      long end = Long.parseUnsignedLong(range.group(2), 16);
      return end - start == Runtime.getRuntime().totalMemory() ? new HeapPages(start, end) : null;
    } catch (JMException | ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  /**
   * Touches the part of the heap that is used once it has grown from one size to another. G1 takes
   * young regions from the top, and all others from the bottom.
   */
  void touch(long fromBytes, long toBytes) {
    long youngFrom = fromBytes / 5;
    long youngTo = toBytes / 5;
    touchPages(end - youngTo, end - youngFrom);
    touchPages(start + fromBytes - youngFrom, start + toBytes - youngTo);
  }

  private void touchPages(long from, long to) {
    try {
      for (long at = Math.max(start, from & -PAGE_BYTES);
          at < Math.min(to, end);
          at += PAGE_BYTES) {
        // It counts as a write, and changes nothing whatever other threads do.
        compareAndSet.invoke(unsafe, null, at, 0, 0);
      }
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }
}
