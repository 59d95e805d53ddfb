package io.causeline.monitor.peer;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.WireException;
import java.util.ArrayList;
import java.util.List;

/**
 * How much a monitor takes of the work that comes its way, in parts of {@link #PARTS}. Partitions
 * follow the latest step at once. Slices follow it from its own slice on, so that those which are
 * linked already stay where they are.
 *
 * @param steps oldest first. The first also holds for all slices before it
 */
public record Share(List<Step> steps) {
  public static final int PARTS = 12;
  public static final Share FULL = of(PARTS);

  private static final int STEPS_MAX = 8;

  /** One change of a share. */
  public record Step(long fromSlice, int parts) {}

  public static Share of(int parts) {
    return new Share(List.of(new Step(0, parts)));
  }

  public int parts() {
    return steps.get(steps.size() - 1).parts;
  }

  public int partsAt(long slice) {
    int at = steps.size() - 1;
    while (at > 0 && steps.get(at).fromSlice > slice) {
      at--;
    }
    return steps.get(at).parts;
  }

  public Share then(long fromSlice, int parts) {
    List<Step> all = new ArrayList<>(steps);
    all.add(new Step(fromSlice, parts));
    return new Share(List.copyOf(all.subList(Math.max(0, all.size() - STEPS_MAX), all.size())));
  }

  void write(ByteWriter out) {
    out.varint(steps.size());
    steps.forEach(step -> out.varint(step.fromSlice).varint(step.parts));
  }

  static Share read(ByteReader in) {
    List<Step> steps = in.list(each -> new Step(each.varint(), each.count()));
    if (steps.isEmpty()) {
      throw new WireException("a monitor's share has no step");
    }
    return new Share(steps);
  }
}
