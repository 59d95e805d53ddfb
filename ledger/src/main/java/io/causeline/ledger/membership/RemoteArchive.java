package io.causeline.ledger.membership;

import io.causeline.ledger.AuditEntry;
import io.causeline.ledger.Codec;
import io.causeline.ledger.GivenUpChange;
import io.causeline.ledger.RefusedException;
import io.causeline.ledger.ReportSearch;
import io.causeline.ledger.SetVersion;
import io.causeline.ledger.StoredFindings;
import io.causeline.ledger.group.Position;
import io.causeline.ledger.raft.Replica;
import io.causeline.report.Gap;
import io.causeline.report.Judged;
import io.causeline.report.Report;
import io.causeline.report.coverage.LeftTriggers;
import io.causeline.wire.Sighting;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a voter's reports and gaps from a monitor that stores none. Both ends are here. */
public final class RemoteArchive implements StoredFindings {
  /** A voter that the asker has just turned to may be a little behind it. */
  private static final long CATCH_UP_MILLIS = 2_000;

  private enum Kind {
    REPORT,
    GAP,
    GAP_OF,
    SUSPECT,
    REPORTS_AFTER,
    GAPS_AFTER,
    BRIEF_GAPS_AFTER,
    JSON_AFTER,
    SEARCH,
    SUSPECTS,
    GROUPS,
    GROUP_OF,
    LINKS,
    SUSPECT_GROUPS,
    CATALOG,
    VERSIONS,
    SETS,
    REFUSED,
    AUDIT,
    GIVEN_UP,
    LEFT,
    COVERAGE
  }

  /** {@code text} is an id, or a search's page. */
  private record Question(
      Position from,
      Kind kind,
      @Nullable String text,
      long sequence,
      int limit,
      @Nullable ReportSearch search,
      Set<Written.Kind> kinds) {}

  private record Item(
      long sequence,
      @Nullable Report report,
      @Nullable Gap gap,
      @Nullable BriefGap brief,
      @Nullable Written written,
      @Nullable String id,
      @Nullable AuditEntry entry,
      @Nullable GivenUpChange givenUp) {
    static Item of(Change<?> change) {
      Object value = change.value();
      return new Item(
          change.sequence(),
          value instanceof Report report ? report : null,
          value instanceof Gap gap ? gap : null,
          value instanceof BriefGap brief ? brief : null,
          value instanceof Written written ? written : null,
          value instanceof String id ? id : null,
          value instanceof AuditEntry entry ? entry : null,
          value instanceof GivenUpChange givenUp ? givenUp : null);
    }

    Record value() {
      return Stream.<Record>of(report, gap, brief, written)
          .filter(Objects::nonNull)
          .findAny()
          .orElseThrow();
    }
  }

  private record Answer(
      List<Item> items,
      @Nullable Page page,
      List<Group> groups,
      @Nullable String refusal,
      List<Sighting> catalog,
      List<SetVersion> versions,
      List<String> sets,
      Map<String, String> links,
      LeftTriggers left,
      Map<Integer, Judged> coverage) {
    Answer(LeftTriggers left, Map<Integer, Judged> coverage) {
      this(
          List.of(), null, List.of(), null, List.of(), List.of(), List.of(), Map.of(), left,
          coverage);
    }

    Answer(
        List<Sighting> catalog,
        List<SetVersion> versions,
        List<String> sets,
        Map<String, String> links) {
      this(
          List.of(),
          null,
          List.of(),
          null,
          catalog,
          versions,
          sets,
          links,
          LeftTriggers.UNKNOWN,
          Map.of());
    }

    Answer(List<Item> items, @Nullable Page page, List<Group> groups, @Nullable String refusal) {
      this(
          items,
          page,
          groups,
          refusal,
          List.of(),
          List.of(),
          List.of(),
          Map.of(),
          LeftTriggers.UNKNOWN,
          Map.of());
    }
  }

  private final UnaryOperator<byte[]> voter;
  private final Position from;

  public RemoteArchive(UnaryOperator<byte[]> voter, Position from) {
    this.voter = voter;
    this.from = from;
  }

  @Override
  public Optional<Report> report(String id) {
    return ask(Kind.REPORT, id, 0, 0, null).items().stream().findAny().map(Item::report);
  }

  @Override
  public Optional<Gap> gap(String id) {
    return ask(Kind.GAP, id, 0, 0, null).items().stream().findAny().map(Item::gap);
  }

  @Override
  public Optional<Gap> gapOf(String suspect) {
    return ask(Kind.GAP_OF, suspect, 0, 0, null).items().stream().findAny().map(Item::gap);
  }

  @Override
  public Optional<Report> suspect(String id) {
    return ask(Kind.SUSPECT, id, 0, 0, null).items().stream().findAny().map(Item::report);
  }

  @Override
  public List<Change<Report>> reportsAfter(long sequence, int limit) {
    return changes(ask(Kind.REPORTS_AFTER, null, sequence, limit, null), Report.class);
  }

  @Override
  public List<Change<Gap>> gapsAfter(long sequence, int limit) {
    return changes(ask(Kind.GAPS_AFTER, null, sequence, limit, null), Gap.class);
  }

  @Override
  public List<Change<BriefGap>> briefGapsAfter(long sequence, int limit) {
    return changes(ask(Kind.BRIEF_GAPS_AFTER, null, sequence, limit, null), BriefGap.class);
  }

  @Override
  public List<Change<Written>> jsonAfter(long sequence, int limit, Set<Written.Kind> kinds) {
    return changes(
        ask(new Question(from, Kind.JSON_AFTER, null, sequence, limit, null, kinds)),
        Written.class);
  }

  @Override
  public JsonPage searchJson(ReportSearch search, @Nullable String page, int limit) {
    Answer answer = ask(Kind.SEARCH, page, 0, limit, search);
    return new JsonPage(
        answer.items().stream().map(it -> Objects.requireNonNull(it.written()).json()).toList(),
        Objects.requireNonNull(answer.page()).next());
  }

  @Override
  public Page suspects(ReportSearch search, @Nullable String page, int limit) {
    return Objects.requireNonNull(ask(Kind.SUSPECTS, page, 0, limit, search).page());
  }

  @Override
  public List<Group> groupsOf(ReportSearch search) {
    return ask(Kind.GROUPS, null, 0, 0, search).groups();
  }

  @Override
  public Optional<Group> groupOf(String report) {
    return ask(Kind.GROUP_OF, report, 0, 0, null).groups().stream().findAny();
  }

  @Override
  public Map<String, String> links() {
    return ask(Kind.LINKS, null, 0, 0, null).links();
  }

  @Override
  public List<Group> suspectGroups(ReportSearch search) {
    return ask(Kind.SUSPECT_GROUPS, null, 0, 0, search).groups();
  }

  @Override
  public List<SetVersion> versionsOf(String set, int textOf) {
    return ask(Kind.VERSIONS, set, textOf, 0, null).versions();
  }

  @Override
  public List<AuditEntry> audit(@Nullable String set, long before, int limit) {
    return ask(Kind.AUDIT, set, before, limit, null).items().stream().map(Item::entry).toList();
  }

  @Override
  public List<GivenUpChange> givenUp(String after) {
    return ask(Kind.GIVEN_UP, after, 0, 0, null).items().stream().map(Item::givenUp).toList();
  }

  @Override
  public List<String> setsWithHistory() {
    return ask(Kind.SETS, null, 0, 0, null).sets();
  }

  @Override
  public List<Change<String>> refusedBy(String consumer, long after, int limit) {
    return ask(Kind.REFUSED, consumer, after, limit, null).items().stream()
        .map(it -> new Change<>(it.sequence(), Objects.requireNonNull(it.id())))
        .toList();
  }

  @Override
  public List<Sighting> catalog() {
    return ask(Kind.CATALOG, null, 0, 0, null).catalog();
  }

  @Override
  public LeftTriggers leftTriggers() {
    return ask(Kind.LEFT, null, 0, 0, null).left();
  }

  @Override
  public Map<Integer, Judged> coverage() {
    return ask(Kind.COVERAGE, null, 0, 0, null).coverage();
  }

  /** The voter's end. */
  public static byte[] answer(byte[] json, Replica replica) throws IOException {
    Question asked = Codec.read(json, Question.class);
    if (replica.await(applied -> applied.compareTo(asked.from()) >= 0, CATCH_UP_MILLIS) == null) {
      throw new IOException("this monitor is behind");
    }
    try {
      return Codec.write(replica.query(archive -> answer(asked, archive)));
    } catch (RefusedException e) {
      return Codec.write(new Answer(List.of(), null, List.of(), e.getMessage()));
    }
  }

  private static Answer answer(Question asked, StoredFindings archive) {
    String id = String.valueOf(asked.text());
    return switch (asked.kind()) {
      case REPORT -> listing(archive.report(id).map(it -> new Change<>(0, it)).stream().toList());
      case GAP -> listing(archive.gap(id).map(it -> new Change<>(0, it)).stream().toList());
      case GAP_OF -> listing(archive.gapOf(id).map(it -> new Change<>(0, it)).stream().toList());
      case SUSPECT -> listing(archive.suspect(id).map(it -> new Change<>(0, it)).stream().toList());
      case REPORTS_AFTER -> listing(archive.reportsAfter(asked.sequence(), asked.limit()));
      case GAPS_AFTER -> listing(archive.gapsAfter(asked.sequence(), asked.limit()));
      case BRIEF_GAPS_AFTER -> listing(archive.briefGapsAfter(asked.sequence(), asked.limit()));
      case JSON_AFTER -> listing(archive.jsonAfter(asked.sequence(), asked.limit(), asked.kinds()));
      case SEARCH -> {
        JsonPage page =
            archive.searchJson(Objects.requireNonNull(asked.search()), asked.text(), asked.limit());
        List<Item> items =
            page.reports().stream()
                .map(json -> Item.of(new Change<>(0, new Written(Written.Kind.REPORT, json))))
                .toList();
        yield new Answer(items, new Page(List.of(), page.next()), List.of(), null);
      }
      case SUSPECTS -> {
        ReportSearch search = Objects.requireNonNull(asked.search());
        yield new Answer(
            List.of(), archive.suspects(search, asked.text(), asked.limit()), List.of(), null);
      }
      case REFUSED -> listing(archive.refusedBy(id, asked.sequence(), asked.limit()));
      case AUDIT ->
          listing(
              archive.audit(asked.text(), asked.sequence(), asked.limit()).stream()
                  .map(it -> new Change<>(0, it))
                  .toList());
      case GIVEN_UP ->
          listing(archive.givenUp(id).stream().map(it -> new Change<>(0, it)).toList());
      case CATALOG -> new Answer(archive.catalog(), List.of(), List.of(), Map.of());
      case SETS -> new Answer(List.of(), List.of(), archive.setsWithHistory(), Map.of());
      case VERSIONS ->
          new Answer(
              List.of(), archive.versionsOf(id, (int) asked.sequence()), List.of(), Map.of());
      case LEFT -> new Answer(archive.leftTriggers(), Map.of());
      case COVERAGE -> new Answer(LeftTriggers.UNKNOWN, archive.coverage());
      case LINKS -> new Answer(List.of(), List.of(), List.of(), archive.links());
      case GROUP_OF -> new Answer(List.of(), null, archive.groupOf(id).stream().toList(), null);
      case SUSPECT_GROUPS ->
          new Answer(
              List.of(), null, archive.suspectGroups(Objects.requireNonNull(asked.search())), null);
      case GROUPS ->
          new Answer(
              List.of(), null, archive.groupsOf(Objects.requireNonNull(asked.search())), null);
    };
  }

  private static Answer listing(List<? extends Change<?>> changes) {
    return new Answer(changes.stream().map(Item::of).toList(), null, List.of(), null);
  }

  private static <T> List<Change<T>> changes(Answer answer, Class<T> type) {
    return answer.items().stream()
        .map(it -> new Change<>(it.sequence(), type.cast(it.value())))
        .toList();
  }

  private Answer ask(
      Kind kind, @Nullable String text, long sequence, int limit, @Nullable ReportSearch search) {
    return ask(new Question(from, kind, text, sequence, limit, search, Set.of()));
  }

  private Answer ask(Question question) {
    Answer answer = Codec.read(voter.apply(Codec.write(question)), Answer.class);
    if (answer.refusal() != null) {
      throw new RefusedException(answer.refusal());
    }
    return answer;
  }
}
