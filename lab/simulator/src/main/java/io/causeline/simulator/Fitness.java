package io.causeline.simulator;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What one machine found when it tested itself and its links.
 *
 * @param speed how much arithmetic its cores did in a fixed time
 * @param slowestMillis the longest that a working link took for one second's worth of its load
 * @param badLinks the addresses of the machines that it could not exchange that with
 * @param unreachedMonitors those that it could not connect to
 */
record Fitness(
    long speed, long slowestMillis, List<String> badLinks, List<String> unreachedMonitors) {
  void writeTo(DataOutputStream out) throws IOException {
    out.writeLong(speed);
    out.writeLong(slowestMillis);
    FleetProtocol.writeTexts(out, badLinks);
    FleetProtocol.writeTexts(out, unreachedMonitors);
  }

  static Fitness readFrom(DataInputStream in) throws IOException {
    return new Fitness(
        in.readLong(), in.readLong(), FleetProtocol.readTexts(in), FleetProtocol.readTexts(in));
  }

  /** By address, why each machine must be left out so that the rest are all fit and all linked. */
  static Map<String, String> unfit(Map<String, Fitness> machines) {
    Map<String, String> reasons = new TreeMap<>();
    long[] speeds = machines.values().stream().mapToLong(Fitness::speed).sorted().toArray();
    machines.forEach(
        (address, fitness) -> {
          if (!fitness.unreachedMonitors.isEmpty()) {
            reasons.put(address, "it cannot reach the monitors " + fitness.unreachedMonitors);
          } else if (3 * fitness.speed < speeds[speeds.length / 2]) {
            reasons.put(address, "it has under a third of the median machine's speed");
          }
        });
    var links = new BadLinks();
    machines.forEach(
        (address, fitness) -> {
          for (String other : fitness.badLinks) {
            if (machines.containsKey(other)
                && !reasons.containsKey(other)
                && !reasons.containsKey(address)) {
              links.add(address, other);
            }
          }
        });
    reasons.putAll(links.culprits());
    return reasons;
  }
}
