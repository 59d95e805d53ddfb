package io.causeline.ledger.layout;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.causeline.ledger.Codec;
import io.causeline.report.Report;
import io.causeline.report.Times;
import io.causeline.report.Trace;
import io.causeline.report.Triage;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;
import org.jspecify.annotations.Nullable;

/**
 * A report as it travels and is stored: compressed, with all that its indexes need beside it. The
 * monitor that found it packs it once, and the five that store it never parse its chain.
 *
 * @param settledAt microseconds of cluster time
 * @param keys the values of its bindings, as text
 * @param actors those of its chain
 * @param traces the ids of its chain's traces
 * @param deploys the versions of its chain's nodes
 * @param assumes whether it takes so much on trust that it does not page
 * @param assumesLittle whether it takes something on trust, and still pages
 * @param jsonBytes the size of its JSON
 * @param deflated that JSON, in the zlib format
 */
public record PackedReport(
    String id,
    String rule,
    long settledAt,
    String group,
    @Nullable String clauseFingerprint,
    List<String> keys,
    List<String> actors,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> traces,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<DeployCounts.Part> deploys,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean assumes,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean assumesLittle,
    int jsonBytes,
    byte[] deflated) {
  private static final ThreadLocal<Deflater> DEFLATER =
      ThreadLocal.withInitial(() -> new Deflater(Deflater.BEST_SPEED));

  public PackedReport {
    traces = Objects.requireNonNullElse(traces, List.of());
    deploys = Objects.requireNonNullElse(deploys, List.of());
  }

  public static PackedReport of(Report report) {
    // The time of its acknowledgement is kept beside it.
    byte[] json = Codec.write(report.acknowledged(null));
    return new PackedReport(
        Objects.requireNonNull(report.id()),
        Objects.requireNonNull(report.rule()),
        Times.micros(report.settledAt()),
        ChainShape.groupId(report),
        report.clauseFingerprint(),
        report.bindings().values().stream().map(String::valueOf).distinct().toList(),
        report.events().stream()
            .flatMap(event -> Stream.of(event.actor(), event.path()))
            .filter(Objects::nonNull)
            .distinct()
            .toList(),
        Trace.of(report.events()).stream().map(Trace::id).toList(),
        DeployCounts.partsOf(report),
        !report.pages(),
        report.pages() && !report.assumptions().isEmpty(),
        json.length,
        deflate(json));
  }

  public Report unpack() {
    return Codec.read(inflate(), Report.class);
  }

  /** Its JSON with what the ledger adds, made without parsing the rest. */
  String json(Instant acknowledgedAt, @Nullable Triage triage, long wallClocksAheadMs) {
    String allButBrace = new String(inflate(), 0, jsonBytes - 1, StandardCharsets.UTF_8);
    return allButBrace
        + ",\"acknowledgedAt\":"
        + Codec.text(acknowledgedAt)
        + (triage == null ? "" : ",\"triage\":" + Codec.text(triage))
        + (wallClocksAheadMs == 0 ? "" : ",\"wallClocksAheadMs\":" + wallClocksAheadMs)
        + "}";
  }

  byte[] inflate() {
    Inflater inflater = new Inflater();
    try {
      byte[] json = new byte[jsonBytes];
      inflater.setInput(deflated);
      inflater.inflate(json);
      return json;
    } catch (DataFormatException e) {
      throw new IllegalStateException("report " + id + " is malformed", e);
    } finally {
      inflater.end();
    }
  }

  private static byte[] deflate(byte[] json) {
    Deflater deflater = DEFLATER.get();
    deflater.reset();
    deflater.setInput(json);
    deflater.finish();
    // This is more than zlib's bound for input that does not compress.
    byte[] deflated = new byte[json.length + json.length / 8 + 64];
    return Arrays.copyOf(deflated, deflater.deflate(deflated));
  }
}
