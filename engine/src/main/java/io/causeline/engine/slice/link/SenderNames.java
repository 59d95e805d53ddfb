package io.causeline.engine.slice.link;

import io.causeline.engine.plan.RecordType;
import io.causeline.engine.plan.ThroughNames;
import java.util.List;

/** The {@linkplain ThroughNames names} of one slice's actors. */
final class SenderNames {
  static final SenderNames NONE = new SenderNames(List.of());

  // By the type's number.
  private final long[] kinds;
  private final long[] kindsOfAddress;

  SenderNames(List<Handling> types) {
    List<Handling> named = types.stream().filter(it -> (it.traits & Hops.NAMED) != 0).toList();
    kinds = new long[named.stream().mapToInt(it -> it.type.number + 1).max().orElse(0)];
    kindsOfAddress = new long[kinds.length];
    for (Handling handling : named) {
      kinds[handling.type.number] = handling.namedKind;
      kindsOfAddress[handling.type.number] = handling.kindOfAddress;
    }
  }

  boolean isEmpty() {
    return kinds.length == 0;
  }

  /** For a record that is {@link Hops#NAMED}. */
  long of(Records records, int position) {
    int type = records.typeNumber(position);
    return kinds[type] != 0
        ? kinds[type]
        : RecordType.address(kindsOfAddress[type], records.secretIdCode(position));
  }
}
