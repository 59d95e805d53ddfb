package io.causeline.engine.owner.late;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.causeline.engine.gap.GapBook;
import io.causeline.report.Gap;
import io.causeline.report.Json;
import io.causeline.report.Times;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.WireException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The gaps for what one partition has left to late checking. Once that is done, each gap is stated
 * again and says so.
 */
public final class LackGaps {
  /** Further gaps never say that they were checked. */
  public static final int KEPT_MAX = 2_048;

  private final Map<String, Gap> byId = new LinkedHashMap<>();
  private final Set<String> unsaved = new HashSet<>();

  /** They all lie after this place in the ledger's feed. */
  private long position = Long.MAX_VALUE;

  public long position() {
    return position;
  }

  /** Says that gaps are stated which will lie after this place in the feed. */
  public void noteStatedAfter(long place) {
    position = Math.min(position, place);
  }

  /** Takes a gap that the monitor states. */
  public void note(Gap gap, GapBook.Stated stated, int partition) {
    if (stated.awaitsLateCheck(gap, partition)) {
      keep(gap);
    }
  }

  public void addAll(LackGaps later) {
    later.byId.values().forEach(this::keep);
    noteStatedAfter(later.position);
  }

  /** The gap without its keys and suspects, which the ledger has. */
  public static Gap bare(Gap gap) {
    return (gap.keys() == null ? gap : gap.withKeys(List.of())).withSuspects(List.of());
  }

  public void keep(Gap gap) {
    if (byId.size() < KEPT_MAX || byId.containsKey(gap.id())) {
      byId.merge(gap.id(), bare(gap), Gap::mergedWith);
      unsaved.add(gap.id());
    }
  }

  public boolean isFull() {
    return byId.size() >= KEPT_MAX;
  }

  public List<Gap> closed() {
    return byId.values().stream().filter(gap -> gap.to() != null).toList();
  }

  /** {@code Long.MAX_VALUE} if it has no such gap. */
  public long startOf(String id) {
    Gap gap = byId.get(id);
    return gap == null ? Long.MAX_VALUE : Times.micros(gap.from());
  }

  /** Writes all, or those that have changed since the last call. */
  void write(ByteWriter out, boolean all) {
    List<Gap> news =
        byId.values().stream().filter(gap -> all || unsaved.contains(gap.id())).toList();
    unsaved.clear();
    try {
      out.blob(Json.MAPPER.writeValueAsBytes(news));
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  void read(ByteReader in) {
    try {
      for (Gap gap : Json.MAPPER.readValue(in.blob(), Gap[].class)) {
        byId.put(gap.id(), gap);
      }
    } catch (IOException e) {
      throw new WireException("a checkpoint's gaps cannot be read: " + e.getMessage());
    }
  }
}
