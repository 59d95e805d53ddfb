package io.causeline.cli.lab;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.host.EngineConfig;
import io.causeline.replay.BatchSink;
import io.causeline.replay.Replay;
import io.causeline.report.Gap;
import io.causeline.report.Json;
import io.causeline.report.Report;
import io.causeline.report.Times;
import io.causeline.rules.RuleCompiler;
import io.causeline.rules.RuleException;
import io.causeline.rules.RuleSet;
import io.causeline.simulator.Copy;
import io.causeline.simulator.Settings;
import io.causeline.simulator.Tape;
import io.causeline.simulator.TapeCopier;
import io.causeline.simulator.TapeRecorder;
import io.causeline.simulator.VirtualRun;
import io.causeline.verifier.Claims;
import io.causeline.verifier.Outcome;
import io.causeline.verifier.Sighting;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.Keys;
import io.causeline.wire.Slices;
import io.causeline.wire.batch.FinishedBatch;
import io.causeline.workload.Hardships;
import io.causeline.workload.Load;
import io.causeline.workload.RuleFile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Copies a tape, has the engine judge the copies together, and plants faults in what it says. */
class CopiesVerifierTest {
  private static final int NODES = 3;
  private static final int COPIES = 3;
  private static final Copy LAST = new Copy(COPIES - 1, NODES);
  private static final List<Report> REPORTS = new ArrayList<>();

  private static CopiesVerifier verifier;

  @BeforeAll
  static void judgeTheCopies(@TempDir Path folder) throws IOException, RuleException {
    String text = RuleFile.REFERENCE.text();
    RuleSet rules = RuleCompiler.compile("rules", text);
    Load load =
        new Load(2_000, 2, 0.2, List.of(), new Load.Burst(1, 0, 0), 0)
            .with(new Hardships(false, 0, true, false));
    Settings settings = Settings.faultless(5, NODES, 3_000, load, 1);
    Tape recorded = TapeRecorder.record(folder.resolve("1"), settings, text, rules.capturePlan(1));
    Tape copies = TapeCopier.copy(recorded, folder.resolve("3"), COPIES, 1, Instant.EPOCH);
    assertThat(copies.messages()).isEqualTo(COPIES * recorded.messages());

    Map<Long, List<byte[]>> bySlice = new TreeMap<>();
    for (int node = 0; node < copies.nodes(); node++) {
      long number = 0;
      for (byte[] batch : TapeCopier.batchesOf(copies, node)) {
        bySlice
            .computeIfAbsent(
                Slices.of(BatchHeader.read(batch).watermark()), it -> new ArrayList<>())
            .add(FinishedBatch.moved(batch, number++, 0, 0));
      }
    }
    var judged =
        Replay.run(
            IntStream.range(0, copies.nodes()).mapToObj(node -> "sim-" + node).toList(),
            VirtualRun.START_MICROS + 2 * Slices.MICROS,
            (BatchSink sink) ->
                bySlice.forEach((at, all) -> sink.accept(all, Slices.lastMicro(at))),
            rules,
            new EngineConfig(64 << 20),
            REPORTS::add);
    assertThat(judged.gaps()).isEmpty();
    verifier = new CopiesVerifier(recorded, COPIES);
  }

  @Test
  void everyCopyHasTheViolationsOfTheRecordedRun() {
    CopiesVerifier.Result result = verifier.check(claims(REPORTS));

    assertThat(result.copies()).allSatisfy(copy -> assertThat(copy.details()).isEmpty());
    assertThat(result.passed()).isTrue();
    assertThat(result.copies().get(0).violations()).isGreaterThan(10);
    assertThat(result.reports()).isEqualTo(COPIES * result.copies().get(0).violations());
  }

  @Test
  void aPlantedMissFails() {
    CopiesVerifier.Result result = verifier.check(Plant.MISS.in(claims(REPORTS)));

    assertThat(total(result, Outcome::missed)).isOne();
    assertThat(result.passed()).isFalse();
  }

  @Test
  void aPlantedWrongReportFails() {
    CopiesVerifier.Result result = verifier.check(Plant.WRONG.in(claims(REPORTS)));

    assertThat(total(result, Outcome::falseReports)).isOne();
    assertThat(result.passed()).isFalse();
  }

  @Test
  void aReportWithAnotherCopysIdIsFalse() throws IOException {
    String id = shipment(lastCopysReport());
    String twin = new Copy(0, NODES).id(Objects.requireNonNull(LAST.recordedId(id)));

    assertThat(total(checkReplacing(id, twin), Outcome::falseReports)).isOne();
  }

  @Test
  void aChainThroughAnotherCopysNodeIsFalse() throws IOException {
    Report report = lastCopysReport();
    String node =
        report.events().stream()
            .map(it -> it.node())
            .filter(it -> !it.equals(triggerNode(report)))
            .findFirst()
            .orElseThrow();
    String twin = "sim-" + Integer.parseInt(node.substring("sim-".length())) % NODES;

    assertThat(total(checkReplacing(node, twin), Outcome::falseLinks)).isPositive();
  }

  @Test
  void aReportThatNoCopyOwnsFails() throws IOException {
    List<Report> reports = new ArrayList<>(REPORTS);
    Report report = lastCopysReport();
    reports.add(replaced(report, triggerNode(report), "sim-99"));

    CopiesVerifier.Result result = verifier.check(claims(reports));

    assertThat(result.strayReports()).isOne();
    assertThat(result.passed()).isFalse();
  }

  @Test
  void aGapExcusesAMissOnlyInTheKeyRangeThatTheMonitorsUse() {
    Report missing = lastCopysReport();
    int range = Keys.partition(missing.rule(), List.of(shipment(missing)));

    assertThat(total(checkWithout(missing, List.of(range), null), Outcome::missed)).isZero();
    assertThat(
            total(
                checkWithout(missing, List.of(LAST.recordedPartition(range)), null),
                Outcome::missed))
        .isOne();
  }

  @Test
  void aGapExcusesAMissOnlyByTheKeyOfItsOwnCopy() {
    Report missing = lastCopysReport();
    String twin = new Copy(0, NODES).id(Objects.requireNonNull(LAST.recordedId(shipment(missing))));

    assertThat(total(checkWithout(missing, null, shipment(missing)), Outcome::missed)).isZero();
    assertThat(total(checkWithout(missing, null, twin), Outcome::missed)).isOne();
  }

  @Test
  void delaysAllowForEachCopysShift() {
    long end = verifier.endMicros();
    Stream<Sighting> seen =
        REPORTS.stream().map(it -> Sighting.of(Times.micros(it.settledAt()) + 3_000_000, it));
    List<Sighting> sightings =
        Stream.concat(seen, Stream.of(new Sighting(end, null, null, 0L))).toList();

    CopiesVerifier.Result result = verifier.check(new Claims(REPORTS, List.of(), sightings, false));

    assertThat(result.copies().get(0).delayMaxMs()).isGreaterThanOrEqualTo(3_000);
    assertThat(result.copies().stream().mapToLong(Outcome::delayMaxMs).distinct()).hasSize(1);
  }

  private static CopiesVerifier.Result checkWithout(
      Report missing, @Nullable List<Integer> ranges, @Nullable String shipment) {
    List<Map<String, Object>> keys = shipment == null ? null : List.of(Map.of("s", shipment));
    Instant from = Times.instant(VirtualRun.START_MICROS);
    var gap = new Gap("g", List.of(missing.rule()), from, null, "", null, keys, ranges, List.of());
    List<Report> others = REPORTS.stream().filter(it -> !it.equals(missing)).toList();
    return verifier.check(new Claims(others, List.of(gap), claims(others).sightings(), false));
  }

  private static CopiesVerifier.Result checkReplacing(String text, String other)
      throws IOException {
    List<Report> reports = new ArrayList<>(REPORTS);
    Report report = lastCopysReport();
    reports.set(reports.indexOf(report), replaced(report, text, other));
    return verifier.check(claims(reports));
  }

  private static Report replaced(Report report, String text, String other) throws IOException {
    String json = Json.MAPPER.writeValueAsString(report);
    return Json.MAPPER.readValue(json.replace(text, other), Report.class);
  }

  private static Report lastCopysReport() {
    return REPORTS.stream()
        .filter(it -> it.rule().equals("paid-release") && LAST.recordedId(shipment(it)) != null)
        .findFirst()
        .orElseThrow();
  }

  private static String shipment(Report report) {
    return String.valueOf(report.bindings().get("s"));
  }

  private static String triggerNode(Report report) {
    return report.events().stream()
        .filter(it -> it.id().equals(report.trigger()))
        .findFirst()
        .orElseThrow()
        .node();
  }

  /** As from a watcher whose clock agreed with the cluster's, and which saw nothing else. */
  private static Claims claims(List<Report> reports) {
    return new Claims(reports, List.of(), List.of(new Sighting(0, null, null, 0L)), false);
  }

  private static long total(CopiesVerifier.Result result, ToLongFunction<Outcome> count) {
    return result.copies().stream().mapToLong(count).sum();
  }
}
