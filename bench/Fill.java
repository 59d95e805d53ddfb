import com.fasterxml.jackson.databind.node.ObjectNode;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.LedgerConfig;
import io.causeline.ledger.Member;
import io.causeline.ledger.service.RaftLedger;
import io.causeline.ledger.ReportSearch;
import io.causeline.report.Findings;
import io.causeline.report.Json;
import io.causeline.report.Report;
import io.causeline.report.Times;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Fills the ledger of a cluster of one monitor, which is down, with copies of its reports. Each has
 * a shipment of its own, and they are spread over a month, with a version for each day. The first
 * groups get far more than the rest. Arguments: the monitor's folder, its port, and how many.
 */
public final class Fill {
  private static final int AT_ONCE = 2_000;
  private static final int DAYS = 30;

  public static void main(String[] arguments) throws Exception {
    int port = Integer.parseInt(arguments[1]);
    int count = Integer.parseInt(arguments[2]);
    String at = "127.0.0.1:";
    var self = new Member(at + port, at + (port + 2), at + port, at + (port + 1), at + (port + 3));
    Path dir = Path.of(arguments[0], "ledger");
    var config = new LedgerConfig(dir, self, List.of(self), null, () -> Times.micros(Instant.now()));
    try (Ledger ledger = RaftLedger.open(config)) {
      while (!ledger.view().health().ready()) {
        Thread.sleep(50);
      }
      List<Report> models = new ArrayList<>();
      for (var group : ledger.archive().groups()) {
        models.addAll(ledger.archive().search(ReportSearch.ALL.inGroup(group.id()), null, 20).reports());
      }
      CompletableFuture<Void> last = CompletableFuture.completedFuture(null);
      for (int first = 0; first < count; first += AT_ONCE) {
        List<Report> copies =
            IntStream.range(first, Math.min(count, first + AT_ONCE))
                .parallel()
                .mapToObj(number -> copy(models, number, count))
                .toList();
        last.join();
        last = ledger.submit(new Findings(copies, List.of(), List.of(), Map.of(), Map.of()));
      }
      last.join();
    }
    System.exit(0);
  }

  private static Report copy(List<Report> models, int number, int count) {
    var random = new SplittableRandom(number);
    Report model = models.get((int) (Math.pow(random.nextDouble(), 4) * models.size()));
    Duration back = Duration.ofDays(DAYS).dividedBy(count).multipliedBy(count - number);
    String shipment = String.valueOf(model.bindings().get("s"));
    try {
      String text = Json.MAPPER.writeValueAsString(model);
      text = text.replaceAll("(?<=[:/ ])" + shipment + "(?=[,\"} ])", "" + (1_000_000_000 + number));
      ObjectNode json = (ObjectNode) Json.MAPPER.readTree(text);
      json.put("id", "%016x%016x".formatted(random.nextLong(), random.nextLong()));
      json.put("settledAt", model.settledAt().minus(back).toString());
      for (var event : json.get("events")) {
        ((ObjectNode) event).put("service", "dispatch").put("version", "1." + (DAYS - back.toDays()));
      }
      return Json.MAPPER.treeToValue(json, Report.class);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
