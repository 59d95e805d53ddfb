package io.causeline.api;

import com.fasterxml.jackson.databind.JsonNode;
import io.causeline.ledger.AgentNotes;
import io.causeline.ledger.AuditEntry;
import io.causeline.ledger.Basis;
import io.causeline.ledger.GivenUpChange;
import io.causeline.ledger.ReportSearch;
import io.causeline.ledger.Retention;
import io.causeline.ledger.Revocation;
import io.causeline.ledger.StoredFindings;
import io.causeline.report.Gap;
import io.causeline.report.Json;
import io.causeline.report.Report;
import io.causeline.report.Story;
import io.causeline.report.StoryQuery;
import io.causeline.report.coverage.LeftTriggers;
import io.causeline.wire.ContainerRun;
import io.causeline.wire.Origin;
import io.causeline.wire.Sighting;
import io.causeline.wire.protocol.Credentials;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Talks to a cluster through any monitor that is live, and moves on from one that dies, pauses or
 * is cut off. Methods throw {@link Refusal}, and may be called from many threads.
 */
public final class ApiClient {
  /** The reason of a refusal if a monitor's port is not open. */
  public static final String NOT_LISTENING = "cannot connect";

  private static final String STATUS = "/api/v1/status";
  private static final String BASIS = "/api/v1/basis";
  private static final String REPORT_FEED = "changes/reports";
  private static final Duration PATIENCE = Duration.ofSeconds(8);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(4);
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(5);

  /** Outlasts two monitors that pause in turn, the second of which is given twice as long. */
  private static final Duration WRITE_PATIENCE = Duration.ofSeconds(18);

  private static final Duration FOLLOW_TIMEOUT = Duration.ofMillis(1500);

  private final Connection connection;

  /** What each change says of its author. */
  private final Map<String, String> headers;

  /** The basis from before the reads that lead to the next change. Null unless that is noted. */
  private final @Nullable AtomicReference<@Nullable Long> basisOfReads;

  /**
   * Makes no connection yet.
   *
   * @param addresses host:port of each monitor's API
   * @param credentials null for a loopback cluster that has none
   */
  public ApiClient(List<String> addresses, @Nullable Credentials credentials) {
    this(new Connection(addresses.stream().distinct().toList(), credentials), Map.of(), null);
  }

  private ApiClient(
      Connection connection,
      Map<String, String> headers,
      @Nullable AtomicReference<@Nullable Long> basisOfReads) {
    this.connection = connection;
    this.headers = headers;
    this.basisOfReads = basisOfReads;
  }

  /**
   * A client for one command, whose change rests on what it reads first. The change is refused if
   * somebody has changed the same thing since that read.
   */
  public ApiClient forOneCommand() {
    return new ApiClient(connection, headers, new AtomicReference<>());
  }

  /** A client whose changes are recorded with this note. */
  public ApiClient noting(String note) {
    return with(Requests.NOTE, Query.encode(Caller.checked("a note", note)));
  }

  /**
   * A client that makes changes for a person, who may change only these sets unless that is null.
   */
  public ApiClient speakingFor(String person, @Nullable List<String> sets) {
    ApiClient theirs = with(Requests.FOR, Query.encode(person));
    // A header may not be empty.
    return sets == null ? theirs : theirs.with(Requests.SETS, String.join(",", sets) + ",");
  }

  private ApiClient with(String header, String value) {
    Map<String, String> more = new HashMap<>(headers);
    more.put(header, value);
    return new ApiClient(connection, more, basisOfReads);
  }

  /** The latest changes before the one with this number, latest first; with a set, only its own. */
  public List<AuditEntry> audit(@Nullable String set, long before, int limit) {
    String query =
        "?limit="
            + limit
            + Query.parameter("set", set)
            + Query.parameter("before", before == Long.MAX_VALUE ? null : before);
    return List.of(read("/api/v1/audit" + query, AuditEntry[].class));
  }

  /** The changes that a recovery gave up, and that wait for a person, oldest first. */
  public List<GivenUpChange> givenUp() {
    List<GivenUpChange> all = new ArrayList<>();
    String path = "/api/v1/given-up";
    String query = "";
    while (all.addAll(List.of(read(path + query, GivenUpChange[].class)))) {
      query = "?after=" + all.get(all.size() - 1).id();
    }
    return all;
  }

  public void applyGivenUp(List<String> ids, boolean restartOthers) {
    write("/api/v1/given-up/apply?restartOthers=" + restartOthers, new Requests.GivenUp(ids));
  }

  public void discardGivenUp(List<String> ids) {
    write("/api/v1/given-up/discard", new Requests.GivenUp(ids));
  }

  public void revoke(List<Revocation> certificates) {
    write("/api/v1/certificates/revoke", new Requests.Revoke(certificates));
  }

  /** The view of a current monitor or, if there is none, of any that answers. */
  public Status status() {
    return parse(statusJson(), Status.class);
  }

  private byte[] statusJson() {
    try {
      byte[] json = connection.callEvenIfStalled(STATUS, READ_TIMEOUT, Duration.ZERO);
      if (parse(json, Status.class).problem() == null) {
        return json;
      }
      // It was current when it was chosen. Unlike other reads, this one is never refused.
      connection.moveOn();
      return connection.callEvenIfStalled(STATUS, READ_TIMEOUT, Duration.ZERO);
    } catch (Refusal noneCurrent) {
      return connection.ask(connection.firstToAnswer(STATUS), STATUS, null, READ_TIMEOUT);
    }
  }

  /** Whether every monitor is up and current. */
  public boolean allReady() {
    return readyMonitors().size() == connection.monitors().size();
  }

  /** The addresses, as they were given, of the monitors that are up and current. */
  public Set<String> readyMonitors() {
    return connection.monitors().stream()
        .filter(this::isReady)
        .map(URI::getAuthority)
        .collect(Collectors.toSet());
  }

  /**
   * Why those of these monitors that do not stay silent are not ready, by their API's address. It
   * asks only addresses that this client was given.
   */
  public Map<String, String> whyNotReady(Collection<String> addresses, Duration timeout) {
    List<URI> asked =
        connection.monitors().stream().filter(it -> addresses.contains(it.getAuthority())).toList();
    return connection.refusals(asked, Connection.READY, timeout);
  }

  private boolean isReady(URI monitor) {
    try {
      connection.ask(monitor, Connection.READY, null, READ_TIMEOUT);
      return true;
    } catch (Refusal notYet) {
      return false;
    }
  }

  /** The address of the web page on a live monitor. */
  public URI webAddress() {
    return connection.liveMonitor().resolve("/");
  }

  public Report report(String id) {
    return read("/api/v1/reports/" + Query.encode(id), Report.class);
  }

  public ReportContext contextOf(String report) {
    return read("/api/v1/reports/" + Query.encode(report) + "/context", ReportContext.class);
  }

  /** The templates of links, and the page's address, by name. */
  public Map<String, String> links() {
    Map<String, String> links = new LinkedHashMap<>();
    read("/api/v1/links", JsonNode.class)
        .properties()
        .forEach(it -> links.put(it.getKey(), it.getValue().asText()));
    return links;
  }

  public void setLink(String name, String url) {
    write("/api/v1/links", new Requests.SetLink(name, url));
  }

  public void removeLink(String name) {
    write("/api/v1/links/remove", new Requests.Named(name));
  }

  /** Every report so far, each once, in its latest version. */
  public List<Report> reports() {
    return latest(REPORT_FEED, Change::report, Report::id, overdue -> {});
  }

  public Gap gap(String id) {
    return read("/api/v1/gaps/" + Query.encode(id), Gap.class);
  }

  public Report suspect(String id) {
    return read("/api/v1/suspects/" + Query.encode(id) + "/chain", Report.class);
  }

  /** Adds the chains that a large gap comes without. A suspect that has gone since is left out. */
  public Gap withChains(Gap gap) {
    List<Report> whole = new ArrayList<>();
    for (Report suspect : gap.suspects()) {
      try {
        whole.add(suspect.events().isEmpty() ? suspect(suspect.id()) : suspect);
      } catch (Refusal refusal) {
        if (refusal.httpStatus() != 404) {
          throw refusal;
        }
      }
    }
    return gap.withSuspects(whole);
  }

  /** Every gap so far, earliest first. */
  public List<Gap> gaps() {
    return gaps(overdue -> {});
  }

  /**
   * {@code whileStalled} is given the overdue gap again and again while the ledger stands still.
   */
  public List<Gap> gaps(Consumer<List<Gap>> whileStalled) {
    return latest("gaps", Change::gap, Gap::id, whileStalled).stream()
        .filter(gap -> !AgentNotes.isWithdrawn(gap))
        .sorted(Comparator.comparing(Gap::from))
        .toList();
  }

  /** As {@link #gaps(Consumer)}, but once it has read many keys or suspects, it reads no more. */
  public GapSurvey surveyGaps(Consumer<List<Gap>> whileStalled) {
    var survey = new GapSurvey();
    readFeed(
        "gaps", () -> survey.hasEnoughDetail() ? "&brief=true" : "", 0, survey::add, whileStalled);
    return survey;
  }

  public LeftTriggers leftTriggers() {
    // Release 0.7.0 does not count them.
    return Objects.requireNonNullElse(
        read("/api/v1/coverage", CheckedTimes.class).left(), LeftTriggers.UNKNOWN);
  }

  /** Passes on the reports that fit, in the search's order, up to a limit. */
  public void search(ReportSearch search, long limit, Consumer<Report> consumer) {
    searchJson(search, limit, json -> consumer.accept(parseReport(json)));
  }

  /** The same for a reader that only passes the JSON on. */
  public void searchJson(ReportSearch search, long limit, Consumer<String> consumer) {
    search("reports", search, limit, consumer);
  }

  /** As {@link #search}, for suspects. */
  public void suspects(ReportSearch search, long limit, Consumer<Report> consumer) {
    search("suspects", search, limit, json -> consumer.accept(parseReport(json)));
  }

  public static Report parseReport(String json) {
    return parse(json.getBytes(StandardCharsets.UTF_8), Report.class);
  }

  private void search(String path, ReportSearch search, long limit, Consumer<String> consumer) {
    String next = null;
    for (long left = limit; left > 0; ) {
      String query =
          Math.min(left, Requests.PAGE_MOST) + Query.of(search) + Query.parameter("page", next);
      StoredFindings.JsonPage page = PageJson.read(relay("/api/v1/" + path + "?limit=" + query));
      page.reports().forEach(consumer);
      next = page.next();
      left = next == null ? 0 : left - page.reports().size();
    }
  }

  /** Reports that look like one bug, largest group first. */
  public List<StoredFindings.Group> groups() {
    return groupsOf(ReportSearch.ALL);
  }

  /** The same for the reports that fit; see {@link StoredFindings#groupsOf(Search)}. */
  public List<StoredFindings.Group> groupsOf(ReportSearch search) {
    return groups("/api/v1/groups", search);
  }

  public List<StoredFindings.Group> suspectGroups(ReportSearch search) {
    return groups("/api/v1/suspects/groups", search);
  }

  private List<StoredFindings.Group> groups(String path, ReportSearch search) {
    return List.of(
        read(path + Query.of(search).replaceFirst("^&", "?"), StoredFindings.Group[].class));
  }

  /** Passes on each change after a position, up to the present, and returns the new position. */
  public long readChanges(long after, Consumer<Change> consumer) {
    return readFeed("changes", after, consumer, overdue -> {});
  }

  private long readFeed(
      String feed, long after, Consumer<Change> consumer, Consumer<List<Gap>> whileStalled) {
    return readFeed(feed, () -> "", after, consumer, whileStalled);
  }

  /** {@code further} gives each page's further parameters. */
  private long readFeed(
      String feed,
      Supplier<String> further,
      long after,
      Consumer<Change> consumer,
      Consumer<List<Gap>> whileStalled) {
    String path = "/api/v1/" + feed + "?limit=" + Requests.PAGE_MOST + "&after=";
    Page page = readPage(path + after + further.get(), whileStalled);
    String lineage = page.lineage();
    while (page.more()) {
      page.changes().forEach(consumer);
      page = readPage(path + page.next() + further.get(), whileStalled);
      if (!Objects.equals(lineage, page.lineage())) {
        throw Refusal.unavailable("the cluster was restored or made again meanwhile; ask again");
      }
    }
    return page.next();
  }

  private Page readPage(String path, Consumer<List<Gap>> whileStalled) {
    for (long deadline = System.nanoTime() + PATIENCE.toNanos(); ; connection.moveOn()) {
      Page page = parse(connection.callEvenIfStalled(path, READ_TIMEOUT, PATIENCE), Page.class);
      if (!page.stalled()) {
        return page;
      }
      whileStalled.accept(page.changes().stream().map(Change::gap).toList());
      if (System.nanoTime() > deadline) {
        throw Refusal.unavailable("the ledger stands still, so only the overdue gap can be shown");
      }
    }
  }

  private <T> List<T> latest(
      String feed,
      Function<Change, @Nullable T> part,
      Function<T, String> id,
      Consumer<List<Gap>> whileStalled) {
    Map<String, T> items = new LinkedHashMap<>();
    readFeed(
        feed,
        0,
        change -> {
          T item = part.apply(change);
          if (item != null) {
            items.put(id.apply(item), item);
          }
        },
        whileStalled);
    return List.copyOf(items.values());
  }

  /**
   * Passes on each change after a position (0 for all) as it comes, through any outage, until the
   * thread is interrupted. A report that grows, or a gap that changes, comes again.
   *
   * @param outages told once of each time that no monitor answers
   * @param startsAgain run when the cluster has been restored or made again, so that all comes anew
   */
  public void follow(
      long after, Consumer<Change> consumer, Consumer<String> outages, Runnable startsAgain) {
    follow(StoredFindings.Written.REPORTS_AND_GAPS, after, consumer, outages, startsAgain);
  }

  /** The same for some kinds of change. */
  public void follow(
      Set<StoredFindings.Written.Kind> kinds,
      long after,
      Consumer<Change> consumer,
      Consumer<String> outages,
      Runnable startsAgain) {
    followJson(
        kinds,
        after,
        change -> consumer.accept(Change.of(change.sequence(), change.value().parsed())),
        outages,
        startsAgain);
  }

  /** The same for a reader that only passes the JSON on. */
  public void followJson(
      long after,
      Consumer<StoredFindings.Change<StoredFindings.Written>> consumer,
      Consumer<String> outages,
      Runnable startsAgain) {
    followJson(StoredFindings.Written.REPORTS_AND_GAPS, after, consumer, outages, startsAgain);
  }

  private void followJson(
      Set<StoredFindings.Written.Kind> kinds,
      long after,
      Consumer<StoredFindings.Change<StoredFindings.Written>> consumer,
      Consumer<String> outages,
      Runnable startsAgain) {
    String wanted =
        kinds.stream().map(StoredFindings.Written.Kind::word).collect(Collectors.joining(","));
    long position = after;
    String lineage = null;
    boolean told = false;
    while (!Thread.currentThread().isInterrupted()) {
      String path =
          "/api/v1/stream?after="
              + position
              + Query.parameter("lineage", lineage)
              + Query.parameter("kinds", wanted);
      try (EventStream stream = connection.open(path, FOLLOW_TIMEOUT, PATIENCE)) {
        told = false;
        if (lineage != null && !lineage.equals(stream.lineage())) {
          position = 0;
          startsAgain.run();
        }
        lineage = stream.lineage();
        for (var change = stream.next(); change != null; change = stream.next()) {
          consumer.accept(change);
          position = change.sequence();
        }
        connection.moveOn();
      } catch (Refusal refusal) {
        if (!refusal.isUnavailable()) {
          throw refusal;
        }
        if (!told && !Thread.currentThread().isInterrupted()) {
          outages.accept(String.valueOf(refusal.getMessage()));
        }
        told = true;
      }
    }
  }

  /**
   * The story of a key or actor. While a long search goes on, it passes on how far that has come.
   */
  public Story story(StoryQuery query, Consumer<Story> unfinished) {
    Story story = read(StoryParameters.pathOf(query, null), Story.class);
    while (story.progress() != null) {
      unfinished.accept(story);
      story = read(StoryParameters.pathOf(query, story.progress().job()), Story.class);
    }
    return story;
  }

  /** The kinds, messages and fields that agents have seen. */
  public List<Sighting> catalog() {
    return List.of(read("/api/v1/catalog", Sighting[].class));
  }

  /** The names of the rules' messages for which some agent has found a class. */
  public List<String> classNames() {
    return List.of(read("/api/v1/catalog/classes", String[].class));
  }

  public StorageUse stored() {
    return read("/api/v1/retention", StorageUse.class);
  }

  /** Sets every limit. What is past one is deleted for good. */
  public void retain(Retention retention) {
    write("/api/v1/retention", retention);
  }

  public SetsClient sets() {
    return new SetsClient(this);
  }

  /** The default set. */
  public RuleFile rules() {
    return read("/api/v1/rules", RuleFile.class);
  }

  /** Installs a rule file in place of the default set's. A bad file changes nothing. */
  public RuleFile applyRules(String name, String text) {
    return parse(write("/api/v1/rules", new Requests.ApplyRules(name, text)), RuleFile.class);
  }

  public void clearRules() {
    write("/api/v1/rules/clear", new Requests.Nothing());
  }

  /** With 0 seconds, until it is reopened. This and the next two give the group's whole id. */
  public String muteGroup(String id, long seconds, String note) {
    return markGroup(id, "mute", new Requests.Mute(seconds, note));
  }

  public String resolveGroup(String id, String note) {
    return markGroup(id, "resolve", new Requests.Resolve(note));
  }

  public String reopenGroup(String id) {
    return markGroup(id, "reopen", new Requests.Nothing());
  }

  private String markGroup(String id, String verb, Object body) {
    String path = "/api/v1/groups/" + Requests.checkedGroupId(id) + "/" + verb;
    return parse(write(path, body), Requests.Id.class).id();
  }

  public void setSwitch(Switch target, boolean on) {
    write("/api/v1/switches", new Requests.SetSwitch(target.scope(), target.name(), on));
  }

  public void nodeGone(String name) {
    write("/api/v1/nodes/gone", new Requests.Named(name));
  }

  public void allNodesAreBack() {
    write("/api/v1/nodes/all-back", new Requests.Nothing());
  }

  public void noteEnd(int id, Origin.SeenEnd end) {
    write("/api/v1/nodes/end-seen", new Requests.EndSeen(id, end));
  }

  public void expectNode(String name, ContainerRun run, Duration ago) {
    write("/api/v1/nodes/expected", new Requests.Expected(name, run, ago.toMillis()));
  }

  public void runGone(int id) {
    write("/api/v1/nodes/ended", new Requests.Run(id));
  }

  /** Returns how many of them existed. */
  public long deleteReports(List<String> ids) {
    byte[] answer = write("/api/v1/reports/delete", new Requests.DeleteReports(ids));
    return parse(answer, Requests.Deleted.class).deleted();
  }

  public void addMonitor(String address) {
    write("/api/v1/monitors/add", new Requests.Named(address));
  }

  public void removeMonitor(String address) {
    write("/api/v1/monitors/remove", new Requests.Named(address));
  }

  public void replaceMonitor(String address, String replacement) {
    write("/api/v1/monitors/replace", new Requests.Replace(address, replacement));
  }

  /** Tells every monitor that answers that it may found a cluster. Returns whether one has any. */
  public boolean allowFounding() {
    var request = new Connection.Post(new Requests.Nothing(), "0", headers);
    for (URI monitor : connection.monitors()) {
      try {
        byte[] answer = connection.ask(monitor, "/api/v1/monitors/init", request, READ_TIMEOUT);
        if (parse(answer, Requests.Founded.class).founded()) {
          return true;
        }
      } catch (Refusal refusal) {
        if (!refusal.isUnavailable()) {
          throw refusal;
        }
      }
    }
    return false;
  }

  /** Tells every monitor that answers to stop waiting for the lost ones. Returns those told. */
  public List<URI> recoverWithout(List<String> lost) {
    return recoverWithout(lost, List.of());
  }

  /** The same, with revocations that the monitors' disks may lack. */
  public List<URI> recoverWithout(List<String> lost, List<Revocation> revoked) {
    List<URI> told = new ArrayList<>();
    List<Refusal> refusals = new ArrayList<>();
    for (URI monitor : connection.monitors()) {
      try {
        long outage = number(connection.ask(monitor, "/api/v1/outage", null, READ_TIMEOUT));
        var request =
            new Connection.Post(
                new Requests.Recover(lost, revoked), Long.toString(outage), headers);
        connection.ask(monitor, "/api/v1/monitors/recover", request, WRITE_PATIENCE);
        told.add(monitor);
      } catch (Refusal refusal) {
        if (!refusal.isUnavailable()) {
          refusals.add(refusal);
        }
      }
    }
    // One may refuse because it is no member, or because those told before it have recovered.
    if (told.isEmpty() && !refusals.isEmpty()) {
      throw refusals.get(0);
    }
    return told;
  }

  /** The answer to a read, as it came. */
  public byte[] relay(String path) {
    return relay(path, Duration.ZERO);
  }

  /** The same for a read that asks the monitor to wait so long for news. */
  public byte[] relay(String path, Duration wait) {
    return URI.create(path).getPath().equals(STATUS)
        ? statusJson()
        : connection.callEvenIfStalled(path, READ_TIMEOUT.plus(wait), PATIENCE);
  }

  <T> T read(String path, Class<T> type) {
    if (basisOfReads != null && basisOfReads.get() == null) {
      basisOfReads.set(basis());
    }
    return parse(connection.call(path, null, READ_TIMEOUT, PATIENCE), type);
  }

  /** A read, which is a POST if it has a body. */
  public JsonNode ask(String path, @Nullable Object body) {
    var post = body == null ? null : new Connection.Post(body, null, Map.of());
    return parse(connection.call(path, post, READ_TIMEOUT, PATIENCE), JsonNode.class);
  }

  /** Each attempt says what it has read, so that none can undo a later change if it is delayed. */
  byte[] write(String path, Object body) {
    long id = ThreadLocalRandom.current().nextLong();
    Long ofReads = basisOfReads == null ? null : basisOfReads.getAndSet(null);
    long began = ofReads != null ? ofReads : basis();
    return connection.retrying(
        WRITE_TIMEOUT,
        WRITE_PATIENCE,
        (monitor, limit) -> {
          long seen = number(connection.ask(monitor, BASIS, null, limit));
          var request = new Connection.Post(body, id + " " + began + " " + seen, headers);
          return connection.ask(monitor, path, request, limit);
        });
  }

  /** Passes on another client's attempt. Only that client can say that it has seen more since. */
  public byte[] passOn(String path, Object body, Basis theirs) {
    String basis = theirs.id() + " " + theirs.began() + " " + theirs.seen();
    var request = new Connection.Post(body, basis, headers);
    Optional<byte[]> answer =
        connection.retrying(
            WRITE_TIMEOUT,
            WRITE_PATIENCE,
            (monitor, limit) -> {
              try {
                return Optional.of(connection.ask(monitor, path, request, limit));
              } catch (Refusal refusal) {
                if (Basis.OUTDATED.equals(refusal.getMessage())) {
                  return Optional.empty();
                }
                throw refusal;
              }
            });
    return answer.orElseThrow(() -> Refusal.unavailable(Basis.OUTDATED));
  }

  private long basis() {
    return number(connection.call(BASIS, null, READ_TIMEOUT, PATIENCE));
  }

  private static long number(byte[] json) {
    return parse(json, Requests.Numbered.class).number();
  }

  static <T> T parse(byte[] json, Class<T> type) {
    try {
      return Json.MAPPER.readValue(json, type);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
