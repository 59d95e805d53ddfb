package io.causeline.monitor.check;

import io.causeline.ledger.Archive;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.LedgerConfig;
import io.causeline.ledger.Member;
import io.causeline.ledger.RaftLedger;
import io.causeline.report.Findings;
import io.causeline.report.Gap;
import io.causeline.report.Report;
import io.causeline.report.Times;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Five outboxes and ledgers in one process. Each states 100 more keys for the same 1,000 gaps, five
 * times a second apart, while one also finds a report at each tick. Run only when named.
 */
class GapBurstBench {
  private static final int TICKS = 400;
  private static final int FIRST_BURST = 100;

  @Test
  void measure(@TempDir Path dir) throws Exception {
    List<Member> members =
        IntStream.range(0, 5)
            .mapToObj(i -> "127.0.0.1:" + (Integer.getInteger("port", 7400) + i))
            .map(address -> new Member(address, address, "", "", ""))
            .toList();
    List<Ledger> ledgers = new ArrayList<>();
    try {
      for (Member member : members) {
        Path own = dir.resolve("m" + ledgers.size());
        ledgers.add(RaftLedger.open(new LedgerConfig(own, member, members, null, () -> now())));
      }
      while (!ledgers.stream().allMatch(ledger -> ledger.view().health().ready())) {
        Thread.sleep(50);
      }
      run(ledgers);
    } finally {
      ledgers.forEach(Ledger::close);
    }
  }

  private static void run(List<Ledger> ledgers) throws InterruptedException {
    List<Outbox> outboxes = ledgers.stream().map(Outbox::new).toList();
    Ledger watched = ledgers.get(0);
    long[] waits = new long[TICKS];
    long[] foundAt = new long[TICKS];
    int stored = 0;
    long lagMost = 0;
    Duration cpu = cpu();
    for (int tick = 0; stored < TICKS; tick++) {
      for (int i = 0; i < outboxes.size(); i++) {
        boolean burst = tick >= FIRST_BURST && tick < FIRST_BURST + 100 && tick % 20 == 0;
        List<Report> reports = List.of();
        if (i == 0 && tick < TICKS) {
          reports = List.of(Samples.report("rule", Times.instant(now()), 12));
          foundAt[tick] = now();
        }
        List<Gap> gaps = burst ? gaps((tick * 5L + i) * 100) : List.of();
        outboxes
            .get(i)
            .add(new Findings(reports, gaps, List.of(), Map.of(i, now()), Map.of()), now());
        outboxes.get(i).send(now(), false);
      }
      Thread.sleep(Checker.TICK_MICROS / 1000);
      for (; stored < watched.view().reports(); stored++) {
        waits[stored] = now() - foundAt[stored];
      }
      lagMost =
          Math.max(
              lagMost, tick < FIRST_BURST ? 0 : now() - watched.view().checkedThrough().get(0));
    }
    System.out.printf(
        "bench: longest wait of a report %d ms, of progress %d ms; %.1f core-seconds%n",
        LongStream.of(waits).skip(FIRST_BURST).max().orElseThrow() / 1000,
        lagMost / 1000,
        cpu().minus(cpu).toMillis() / 1e3);
    list(watched.archive());
  }

  private static void list(Archive archive) {
    long start = now();
    long slowest = 0;
    long keys = 0;
    for (long after = 0; ; ) {
      long asked = now();
      List<Archive.Change<Gap>> page = archive.gapsAfter(after, 500);
      slowest = Math.max(slowest, now() - asked);
      if (page.isEmpty()) {
        break;
      }
      keys +=
          page.stream()
              .map(it -> it.value().keys())
              .mapToLong(it -> it == null ? 0 : it.size())
              .sum();
      after = page.get(page.size() - 1).sequence();
    }
    System.out.printf(
        "bench: %d keys listed in %d ms, the slowest page in %d ms%n",
        keys, (now() - start) / 1000, slowest / 1000);
  }

  private static List<Gap> gaps(long firstKey) {
    List<Map<String, Object>> keys =
        LongStream.range(firstKey, firstKey + 100)
            .mapToObj(key -> Map.<String, Object>of("s", key))
            .toList();
    return IntStream.range(0, 1_000).mapToObj(id -> Samples.gap("gap-" + id, keys)).toList();
  }

  private static Duration cpu() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }

  private static long now() {
    return Times.micros(Instant.now());
  }
}
