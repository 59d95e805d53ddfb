package io.causeline.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.causeline.ledger.service.RaftLedger;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * A ledger in a process of its own, which submits reports every 100 ms as a monitor does. It prints
 * "ack FROM TO MICROS" for each acknowledged range, and answers the lines "has N", "leader" and
 * "all".
 *
 * <p>Arguments: folder, own index, first report's number, reports each time, entries kept, ports.
 */
final class LedgerProcess {
  private LedgerProcess() {}

  public static void main(String[] args) throws Exception {
    List<Member> members =
        IntStream.range(5, args.length)
            .mapToObj(i -> TestCluster.member(i - 5, Integer.parseInt(args[i])))
            .toList();
    Member self = members.get(Integer.parseInt(args[1]));
    Ledger ledger =
        RaftLedger.open(
            new LedgerConfig(Path.of(args[0]), self, members, null, TestCluster::now),
            new LedgerSizes(Integer.parseInt(args[4]), LedgerSizes.DEFAULT.freeBytes(), 1));
    ledger.allowFounding();
    AtomicInteger next = new AtomicInteger(Integer.parseInt(args[2]));
    int each = Integer.parseInt(args[3]);
    var unused =
        Executors.newSingleThreadScheduledExecutor()
            .scheduleAtFixedRate(
                () -> submit(ledger, next.getAndAdd(each), each), 0, 100, TimeUnit.MILLISECONDS);
    BufferedReader in = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    for (String line = in.readLine(); line != null; line = in.readLine()) {
      try {
        System.out.println(line + " " + answer(ledger, line.split(" ")));
      } catch (UnavailableException e) {
        System.out.println(line + " unavailable");
      }
    }
    Runtime.getRuntime().halt(0);
  }

  private static void submit(Ledger ledger, int from, int count) {
    long start = System.nanoTime();
    var unused =
        ledger
            .submit(Samples.reports(from, from + count))
            .thenRun(
                () ->
                    System.out.println(
                        "ack %d %d %d"
                            .formatted(from, from + count, (System.nanoTime() - start) / 1000)));
  }

  private static String answer(Ledger ledger, String[] words) {
    return switch (words[0]) {
      case "has" ->
          "" + ledger.archive().report(Samples.id(Integer.parseInt(words[1]))).isPresent();
      case "leader" ->
          ledger.view().health().ready() ? ledger.view().health().leader() + "" : "none";
      default -> everything(ledger);
    };
  }

  /** Each report as "NUMBER:SEQUENCE:ACKNOWLEDGED". */
  private static String everything(Ledger ledger) {
    StringBuilder all = new StringBuilder();
    // One page is held at a time, since a long run's reports do not fit this process's heap.
    var page = ledger.archive().reportsAfter(0, 1000);
    while (!page.isEmpty()) {
      for (var change : page) {
        all.append(change.value().bindings().get("s")).append(':').append(change.sequence());
        all.append(':').append(change.value().acknowledgedAt()).append(',');
      }
      page = ledger.archive().reportsAfter(page.get(page.size() - 1).sequence(), 1000);
    }
    return all.toString();
  }
}
