package io.causeline.monitor;

import com.sun.management.OperatingSystemMXBean;
import io.causeline.monitor.check.Surroundings;
import java.lang.management.ManagementFactory;
import java.util.Map;

/** This process's own figures, which heartbeats carry to the other monitors' status pages. */
final class Figures {
  static final String CPU_MICROS = "cpuMicros";

  private final Surroundings around;
  private final OperatingSystemMXBean system =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

  Figures(Surroundings around) {
    this.around = around;
  }

  Map<String, Long> counters() {
    Map<String, Long> figures = around.counters().snapshot();
    figures.put(CPU_MICROS, system.getProcessCpuTime() / 1_000);
    figures.put("logBytes", around.log().bytes());
    figures.put("clockErrorMicros", around.clock().error());
    return figures;
  }
}
