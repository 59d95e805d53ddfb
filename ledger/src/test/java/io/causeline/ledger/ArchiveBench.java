package io.causeline.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.function.IntConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Prints how long reads and restarts take among a million reports. Run only when named. */
class ArchiveBench {
  private static final int REPORTS = 1_000_000;

  @TempDir Path dir;

  @Test
  void measure() throws Exception {
    try (TestCluster cluster = new TestCluster(dir, 1)) {
      cluster.entriesKept = LedgerSizes.DEFAULT.entriesKept();
      Ledger ledger = cluster.startAll().get(0);
      long start = System.nanoTime();
      for (int i = 0; i < REPORTS; i += 2000) {
        ledger.submit(Samples.reports(i, i + 2000)).get();
      }
      System.out.printf("bench: stored %.0f reports/s%n", REPORTS / seconds(start));

      cluster.stop(0);
      start = System.nanoTime();
      cluster.startAll();
      System.out.printf("bench: restart %.1f s%n", seconds(start));
      try (var files = Files.walk(cluster.dir(0))) {
        System.out.printf(
            "bench: %d MB on disk%n", files.mapToLong(f -> f.toFile().length()).sum() >> 20);
      }
      for (int i = 1; i < 5; i++) {
        cluster.get(0).addMonitor(cluster.member(i)).get();
        start = System.nanoTime();
        cluster.start(i);
        cluster.awaitReady();
        System.out.printf("bench: an empty monitor joins in %.1f s%n", seconds(start));
      }
      read(cluster.get((cluster.leader() + 1) % 5).archive());

      cluster.stop(4);
      start = System.nanoTime();
      cluster.start(4);
      cluster.awaitReady();
      System.out.printf("bench: an intact monitor rejoins in %.1f s%n", seconds(start));
      cluster.stop(0, 1, 2, 3, 4);
      start = System.nanoTime();
      cluster.start(0, 1, 2, 3, 4);
      cluster.awaitReady();
      System.out.printf("bench: all five restart in %.1f s%n", seconds(start));
    }
  }

  private static void read(StoredFindings archive) {
    time("open by id", n -> assertThat(archive.report(Samples.id(n))).isPresent());
    time("100 from the feed", n -> archive.reportsAfter(n, 100));
    time("latest 100", n -> archive.search(ReportSearch.ALL, null, 100));
    time(
        "by key",
        n -> archive.search(new ReportSearch(null, "" + n, null, null, null, null), null, 100));
    time(
        "100 by actor and time",
        n -> {
          Instant to = Samples.START.plusMillis(n);
          archive.search(
              new ReportSearch(null, null, "Dock/D-" + n % 10, null, null, to), null, 100);
        });
    time("groups", n -> archive.groups());
    ReportSearch none = new ReportSearch("odd", null, "Dock/D-2", null, null, null);
    long start = System.nanoTime();
    List<?> found = archive.search(none, null, 100).reports();
    System.out.printf(
        "bench: %d of an actor's 100,000 fit a rule, in %.2f s%n", found.size(), seconds(start));
  }

  private static void time(String label, IntConsumer query) {
    Random random = new Random(1);
    long[] micros =
        LongStream.generate(
                () -> {
                  long start = System.nanoTime();
                  query.accept(random.nextInt(REPORTS));
                  return (System.nanoTime() - start) / 1000;
                })
            .limit(300)
            .sorted()
            .toArray();
    System.out.printf(
        "bench: %s: %.1f ms (median), %.1f ms (p99)%n",
        label, micros[150] / 1e3, micros[296] / 1e3);
  }

  private static double seconds(long sinceNanos) {
    return (System.nanoTime() - sinceNanos) / 1e9;
  }
}
