package io.causeline.monitor.story;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import io.causeline.api.Refusal;
import io.causeline.engine.host.Timing;
import io.causeline.engine.story.Sources;
import io.causeline.ledger.ReportSearch;
import io.causeline.ledger.StoredFindings;
import io.causeline.monitor.peer.Surroundings;
import io.causeline.report.Gap;
import io.causeline.report.Judged;
import io.causeline.report.NodeState;
import io.causeline.report.Report;
import io.causeline.report.Times;
import io.causeline.report.coverage.LateChecks;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The other monitors and the ledger, for one story. */
final class ClusterSources implements Sources {
  private static final int REPORTS_A_PAGE = 50;

  private final Surroundings around;
  private final StoryPost post;
  private final long subject;
  private final GapTimes gaps;
  private final StoryThrottle throttle;
  private @Nullable StoredFindings proven;
  private @Nullable Map<Integer, Judged> coverage;
  private long waitsUntil = Long.MAX_VALUE;

  /** Any thread may read it. */
  volatile long searchedBackTo = Long.MAX_VALUE;

  ClusterSources(
      Surroundings around, StoryPost post, long subject, GapTimes gaps, StoryThrottle throttle) {
    this.around = around;
    this.post = post;
    this.subject = subject;
    this.gaps = gaps;
    this.throttle = throttle;
  }

  @Override
  public List<byte[]> askAll(byte[] message) {
    try {
      List<byte[]> answers = post.askAll(subject, message, throttle::requireWanted);
      if (answers.isEmpty()) {
        throw Refusal.unavailable("no monitor can read its records now");
      }
      return answers;
    } catch (InterruptedException stopping) {
      throw new CancellationException();
    }
  }

  @Override
  public void searchedBackTo(long micros) {
    searchedBackTo = micros;
  }

  @Override
  public Stream<Report> stored(
      boolean suspects, @Nullable String rule, @Nullable String key, long from, long to) {
    var search =
        new ReportSearch(
            rule,
            key,
            null,
            null,
            Times.instant(from),
            to > around.clock().now() ? null : Times.instant(to));
    Function<@Nullable String, StoredFindings.Page> read =
        page -> {
          throttle.awaitTurn();
          return suspects
              ? ledger().suspects(search, page, REPORTS_A_PAGE)
              : ledger().search(search, page, REPORTS_A_PAGE);
        };
    return Stream.iterate(
            Optional.of(read.apply(null)),
            Optional::isPresent,
            page -> page.map(StoredFindings.Page::next).map(read))
        .flatMap(page -> page.orElseThrow().reports().stream());
  }

  @Override
  public Stream<Gap> gaps(long from, long to) {
    Map<String, List<Integer>> ids =
        around.ledger().view().roster().stream()
            .collect(groupingBy(NodeState::name, mapping(NodeState::id, toList())));
    return gaps.overlapping(from, to, ledger())
        .flatMap(
            gap ->
                LateChecks.ruleByRule(gap, this::coverage, it -> ids.getOrDefault(it, List.of())));
  }

  private Map<Integer, Judged> coverage() {
    coverage = coverage != null ? coverage : ledger().coverage();
    return coverage;
  }

  @Override
  public long checkedThrough(int partition, long wanted) {
    while (true) {
      long through = around.ledger().view().checkedThrough().get(partition);
      long now = around.monotonic().getAsLong();
      if (through >= wanted || now > waitsUntil) {
        return through;
      }
      waitsUntil = Math.min(waitsUntil, now + Timing.AGENT_RESENDS);
      throttle.pause();
    }
  }

  @Override
  public long lossesDeletedThrough() {
    return around.ledger().view().storage().deletions().ofLosses();
  }

  @Override
  public long deletedThrough(String rule) {
    return around.ledger().view().storage().deletions().through(rule);
  }

  private StoredFindings ledger() {
    proven = proven != null ? proven : around.ledger().archive().proven();
    return proven;
  }
}
