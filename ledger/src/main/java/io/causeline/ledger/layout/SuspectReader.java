package io.causeline.ledger.layout;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.causeline.ledger.Codec;
import io.causeline.ledger.disk.Database;
import io.causeline.report.Json;
import io.causeline.report.Report;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads suspects, one chain at a time. Those of one gap can be far too large to hold at once. */
public final class SuspectReader {
  private static final long CHAIN_BYTES_PER_GAP = 1 << 20;
  private static final ObjectMapper SKIPS_CHAINS =
      Json.MAPPER.copy().addMixIn(Report.class, NoChain.class);

  @JsonIgnoreProperties({"events", "links"})
  private interface NoChain {}

  private final Database.Reading reading;
  private long bytesUnpacked;

  public SuspectReader(Database.Reading reading) {
    this.reading = reading;
  }

  /** What unpacking has added to the bytes read. */
  public long bytesUnpacked() {
    return bytesUnpacked;
  }

  public Optional<Report> whole(String id) {
    return reading.texts(Layout.gapsOf(id)).stream()
        .findFirst()
        .map(gap -> Codec.read(json(gap, id), Report.class));
  }

  /** For one that is known to be there. */
  public String json(String id) {
    return new String(json(reading.texts(Layout.gapsOf(id)).get(0), id), StandardCharsets.UTF_8);
  }

  /** A suspect of format 1 has none, and is in no index. */
  public String groupOf(String id) {
    return Objects.requireNonNull(reading.get(Layout.suspect(id), PackedReport.class)).group();
  }

  public List<String> idsOf(String gap) {
    List<String> ids = new ArrayList<>();
    reading.ascend(Layout.suspectsOf(gap), "", (id, unused) -> ids.add(id));
    return ids;
  }

  /** Earliest first. The suspect {@code wanted} has its chain even if there is no room for it. */
  public List<Report> of(String gap, @Nullable String wanted) {
    List<Report> suspects = new ArrayList<>();
    long room = CHAIN_BYTES_PER_GAP;
    for (String id : idsOf(gap)) {
      byte[] json = json(gap, id);
      room -= json.length;
      suspects.add(room >= 0 || id.equals(wanted) ? Codec.read(json, Report.class) : bare(json));
    }
    suspects.sort(Comparator.comparing(Report::settledAt));
    return suspects;
  }

  private byte[] json(String gap, String id) {
    PackedReport packed = reading.get(Layout.suspect(id), PackedReport.class);
    if (packed == null) {
      return Objects.requireNonNull(reading.get(Layout.suspectsOf(gap) + id));
    }
    bytesUnpacked += packed.jsonBytes() - packed.deflated().length;
    return packed.inflate();
  }

  private static Report bare(byte[] json) {
    try {
      return SKIPS_CHAINS.readValue(json, Report.class).withoutChain();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
