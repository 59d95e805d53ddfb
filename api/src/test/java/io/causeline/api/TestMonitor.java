package io.causeline.api;

import io.causeline.api.server.ApiServer;
import io.causeline.ledger.Changes;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.LedgerConfig;
import io.causeline.ledger.Member;
import io.causeline.ledger.SetEdit;
import io.causeline.ledger.StoredRules;
import io.causeline.ledger.service.RaftLedger;
import io.causeline.report.Findings;
import io.causeline.report.Gap;
import io.causeline.report.NodeState;
import io.causeline.report.Report;
import io.causeline.report.RuleCost;
import io.causeline.report.RuleCounts;
import io.causeline.report.Story;
import io.causeline.report.StoryQuery;
import io.causeline.report.Times;
import io.causeline.report.study.Study;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A real ledger of one voter, with the least around it that the API needs. */
public final class TestMonitor implements Backend, AutoCloseable {
  public volatile List<Gap> overdue = List.of();

  public static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  volatile String state = "checking";
  volatile long aheadMicros;
  public volatile int records = 9;
  public volatile int takesPart = 1;
  public volatile boolean hasTimeWindow;
  volatile @Nullable String problem;

  private final Member self;
  private final Ledger ledger;

  /** With other founders, which never run, it stays at its start. */
  public TestMonitor(Path dir, String... otherFounders) throws Exception {
    this(dir, List.of(otherFounders));
    ledger.allowFounding();
    while (otherFounders.length == 0 && !ledger.view().health().ready()) {
      Thread.sleep(20);
    }
  }

  /** It waits to be told that it may found a cluster. */
  TestMonitor(Path dir, List<String> otherFounders) throws Exception {
    try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      self = member("127.0.0.1:" + free.getLocalPort());
    }
    List<Member> founders =
        Stream.concat(Stream.of(self), otherFounders.stream().map(this::member)).toList();
    ledger =
        RaftLedger.open(
            new LedgerConfig(
                dir, self, founders, null, () -> Times.micros(Instant.now()) + aheadMicros));
  }

  public ApiServer serve(URI... webhooks) {
    return ApiServer.start(new ApiConfig(ANY_PORT, null, List.of(webhooks)), this);
  }

  public void store(List<Report> reports, Gap... gaps) {
    ledger.submit(new Findings(reports, List.of(gaps), List.of(), Map.of(), Map.of())).join();
  }

  @Override
  public Ledger ledger() {
    return ledger;
  }

  @Override
  public Record study(Study study, @Nullable String job) {
    throw Refusal.unavailable("this monitor keeps no records");
  }

  @Override
  public Story story(StoryQuery query, @Nullable String job) {
    throw Refusal.unavailable("this monitor keeps no records");
  }

  @Override
  public List<Gap> overdueGaps(long position) {
    return overdue;
  }

  @Override
  public String phases(long from) {
    return "next " + from + " 0\n";
  }

  @Override
  public Status status() {
    var rule =
        new Status.Rule(
            "paid",
            Samples.START,
            List.of(Samples.START),
            new RuleCounts(10, 7, 2, 1, List.of(), List.of(), 1, 1),
            List.of(),
            null,
            hasTimeWindow,
            new RuleCost(7_000_000, 9_000, 50),
            new RuleCost(1_500_000, 2_000, 10));
    var monitor =
        new Status.Monitor(
            self.name(),
            "1.0",
            true,
            true,
            true,
            state,
            Map.of("lagMs", 250, "recordsTotal", records, Status.Monitor.TAKES_PART, takesPart));
    return new Status(
        self.name(),
        "1.0",
        Map.of(),
        Samples.START.plusSeconds(2),
        Samples.START,
        problem,
        null,
        2,
        0,
        0,
        1,
        List.of(rule),
        List.of(monitor),
        List.of(),
        List.of(),
        List.of(),
        null);
  }

  @Override
  public StoredRules applyRules(SetFile file, Changes changes) {
    var others = ledger.view().rules().versionsBeside(file.set());
    try {
      return changes
          .editSet(
              new SetEdit(file.set(), file.text(), List.of(), Map.of(), others)
                  .revertingTo(file.revertsTo()))
          .join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  @Override
  public CompletableFuture<Void> applyGivenUp(
      List<String> ids, boolean restartOthers, Changes changes) {
    return changes.applyGivenUp(ids, null);
  }

  @Override
  public CompletableFuture<StoredRules> switchRule(String name, boolean on, Changes changes) {
    return changes.switchRule(name, on);
  }

  @Override
  public CompletableFuture<Void> runGone(int id, Changes changes) {
    return nodeGone("node-" + id, changes);
  }

  @Override
  public CompletableFuture<Void> nodeGone(String name, Changes changes) {
    List<NodeState> runs =
        ledger.view().roster().stream().filter(it -> it.name().equals(name)).toList();
    if (runs.isEmpty()) {
      throw Refusal.notFound("no node has the name " + name);
    }
    return changes.declareGone(name, runs, ledger.view().rosterTime());
  }

  @Override
  public Member member(String address) {
    return new Member(address, address, address, address, address);
  }

  @Override
  public void close() {
    ledger.close();
  }
}
