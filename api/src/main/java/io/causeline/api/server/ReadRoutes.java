package io.causeline.api.server;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.causeline.api.Backend;
import io.causeline.api.Change;
import io.causeline.api.CheckedTimes;
import io.causeline.api.Connection;
import io.causeline.api.Feed;
import io.causeline.api.GapsAhead;
import io.causeline.api.Page;
import io.causeline.api.PageJson;
import io.causeline.api.Query;
import io.causeline.api.Refusal;
import io.causeline.api.Requests;
import io.causeline.api.Status;
import io.causeline.api.StorageUse;
import io.causeline.api.StoryParameters;
import io.causeline.api.export.Export;
import io.causeline.ledger.ReportSearch;
import io.causeline.ledger.SoughtKey;
import io.causeline.ledger.StoredFindings;
import io.causeline.ledger.View;
import io.causeline.report.Event;
import io.causeline.report.Gap;
import io.causeline.report.Json;
import io.causeline.report.Link;
import io.causeline.report.Report;
import io.causeline.report.Story;
import io.causeline.report.coverage.LeftTriggers;
import io.causeline.report.outline.ChainGraph;
import io.causeline.report.outline.Outline;
import io.causeline.wire.Sighting;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The paths that change nothing. */
final class ReadRoutes {
  private static final int PAGE_USUAL = 100;
  private static final int WAIT_MILLIS_MOST = 20_000;
  private static final int FOLLOWERS_MOST = 100;
  private static final List<String> NOT_CAUGHT_UP = List.of("starting", "catching up");
  private static final ObjectMapper WITHOUT_CHAINS =
      Json.MAPPER.copy().addMixIn(Report.class, NoChain.class);

  private final Backend backend;
  private final PageFailover pages;
  private final GapsAhead gapsAhead;
  final Turns turns = new Turns(8, Duration.ofSeconds(2));

  /** A follower is never refused for want of a turn. While it waits, it is sent a sign of life. */
  private final Turns followersTurns = new Turns(4, Duration.ofMillis(400));

  /** Each follower holds a thread, so they may not have them all. */
  private final Semaphore followers = new Semaphore(FOLLOWERS_MOST);

  ReadRoutes(Backend backend, PageFailover pages) {
    this.pages = pages;
    this.backend = backend;
    gapsAhead = new GapsAhead(backend.ledger());
  }

  void addTo(RoutesConfig routes) {
    routes.get("/api/v1/status", this::status);
    routes.get("/api/v1/ready", http -> awaitCurrent());
    routes.get("/api/v1/steady", http -> requireSteady());
    routes.get("/api/v1/changes", this::changes);
    routes.get("/api/v1/changes/reports", turns.inTurn(this::reportChanges));
    routes.get("/api/v1/stream", this::stream);
    routes.get(Connection.STREAM_READY, http -> Following.awaitSomethingToGive(backend));
    routes.get(
        "/api/v1/groups", turns.inTurn(http -> http.json(archive().groupsOf(Query.search(http)))));
    routes.get("/api/v1/reports", turns.inTurn(this::reports));
    routes.get("/api/v1/reports/{id}", turns.inTurn(this::report));
    routes.get("/api/v1/suspects", turns.inTurn(this::suspects));
    routes.get(
        "/api/v1/suspects/groups",
        turns.inTurn(http -> http.json(archive().suspectGroups(Query.search(http)))));
    routes.get("/api/v1/suspects/{id}", turns.inTurn(this::suspect));
    routes.get("/api/v1/suspects/{id}/chain", turns.inTurn(this::suspectAlone));
    routes.get("/api/v1/gaps", turns.inTurn(this::gaps));
    routes.get("/api/v1/gaps/{id}", turns.inTurn(this::gap));
    routes.get("/api/v1/catalog", turns.inTurn(this::catalog));
    routes.get("/api/v1/catalog/classes", turns.inTurn(this::classes));
    routes.get("/api/v1/pages", http -> http.json(pages.probes()));
    routes.get(PageFailover.PROBE, pages::answerProbe);
    // A story takes turns of its own, and holds none while it waits for the other monitors.
    routes.get(StoryParameters.PATH, this::story);
    routes.get("/api/v1/phases", turns.inTurn(this::phases));
    routes.get("/api/v1/retention", this::retention);
    routes.get("/api/v1/coverage", this::coverage);
    routes.head("/api/v1/ready", http -> awaitCurrent());
  }

  private StoredFindings archive() {
    return backend.ledger().archive();
  }

  private void status(Context http) {
    ObjectNode status = Json.MAPPER.valueToTree(backend.status());
    View view = backend.ledger().view();
    if (view.clusterId() != 0) {
      status.put("lineage", Feed.lineageOf(view)).put("position", view.sequence());
    }
    http.json(status);
  }

  private void phases(Context http) {
    long from = Query.number("from", Query.text(http, "from"), 0, 0, Long.MAX_VALUE);
    http.result(backend.phases(from));
  }

  /** Any read of the archive waits until this monitor is current, or says why it is not. */
  private void awaitCurrent() {
    archive().gap("");
  }

  /** A monitor is current well before it holds its partitions, and another may stop only then. */
  private void requireSteady() {
    awaitCurrent();
    Status status = backend.status();
    if (status.problem() != null) {
      throw Refusal.unavailable(status.problem());
    }
    for (Status.Monitor monitor : status.monitors()) {
      if (monitor.name().equals(status.monitor()) && NOT_CAUGHT_UP.contains(monitor.state())) {
        throw Refusal.unavailable("this monitor is " + monitor.state());
      }
    }
    // While a monitor is down it is itself not ready, and the others need not be so as well.
    if (status.monitors().stream().allMatch(Status.Monitor::up)
        && String.valueOf(status.warning()).contains(Status.STOP_NO_MONITOR)) {
      throw Refusal.unavailable(String.valueOf(status.warning()));
    }
  }

  private void reports(Context http) {
    int limit = Query.limit(http, PAGE_USUAL, Requests.PAGE_MOST);
    ReportSearch search = Query.orderedSearch(http);
    String page = Query.text(http, "page");
    if (Query.flag(http, "chains", true)) {
      http.contentType("application/json")
          .result(PageJson.write(archive().searchJson(search, page, limit)));
    } else {
      answer(http, archive().search(search, page, limit));
    }
  }

  private void suspects(Context http) {
    int limit = Query.limit(http, PAGE_USUAL, Requests.PAGE_MOST);
    answer(http, archive().suspects(Query.orderedSearch(http), Query.text(http, "page"), limit));
  }

  private void suspect(Context http) {
    String id = http.pathParam("id");
    answer(
        http,
        archive().gapOf(id).orElseThrow(() -> Refusal.notFound("no suspect has the id " + id)));
  }

  private void suspectAlone(Context http) {
    String id = http.pathParam("id");
    Report suspect =
        archive().suspect(id).orElseThrow(() -> Refusal.notFound("no suspect has the id " + id));
    outlined(http, suspect);
  }

  private void story(Context http) {
    Story story = backend.story(StoryParameters.read(http), Query.text(http, "job"));
    outlined(http, story, story.events(), story.links(), () -> Outline.of(story));
  }

  private static void outlined(Context http, Report report) {
    outlined(http, report, report.events(), report.links(), () -> Outline.of(report));
  }

  /** Only on request, so that a report is otherwise the same by every path. */
  private static void outlined(
      Context http, Object chain, List<Event> events, List<Link> links, Supplier<Outline> outline) {
    http.json(
        Query.flag(http, "outline", false)
            ? Json.MAPPER
                .<ObjectNode>valueToTree(chain)
                .putPOJO("events", new ChainGraph(events, links).events())
                .putPOJO("outline", outline.get())
            : chain);
  }

  private void report(Context http) {
    Export format = format(http);
    String id = http.pathParam("id");
    Report report =
        archive().report(id).orElseThrow(() -> Refusal.notFound("no report has the id " + id));
    if (format == Export.JSON) {
      outlined(http, report);
    } else {
      http.contentType(format.mediaType())
          .result(bytes(format.of(report, Query.flag(http, "full", false))));
    }
  }

  static Export format(Context http) {
    String name = Query.text(http, "format");
    for (Export format : Export.values()) {
      if (format.name().equalsIgnoreCase(name == null ? "json" : name)) {
        return format;
      }
    }
    throw Refusal.badInput("format must be json, mermaid or otlp");
  }

  private void gaps(Context http) throws InterruptedException {
    int limit = Query.limit(http, PAGE_USUAL, Requests.PAGE_MOST);
    boolean brief = Query.flag(http, "brief", false);
    String key = Query.text(http, "key");
    if (brief && key != null) {
      throw Refusal.badInput("brief gaps have no keys, so give either brief or key");
    }
    Page page =
        listing(
            key, new Following(backend, turns, gapsAhead, http, after(http)).gaps(limit, brief));
    if (brief || Query.flag(http, "keys", true)) {
      answer(http, page);
    } else {
      http.json(withoutKeys(page, Query.flag(http, "chains", true) ? Json.MAPPER : WITHOUT_CHAINS));
    }
  }

  /** Only the gaps that list a key with this value, if one is given. */
  private static Page listing(@Nullable String value, Page gaps) {
    List<Change> changes =
        gaps.changes().stream()
            .filter(it -> value == null || lists(requireNonNull(it.gap()), value))
            .toList();
    return gaps.with(changes);
  }

  private static boolean lists(Gap gap, String value) {
    return gap.keys() != null
        && gap.keys().stream()
            .flatMap(key -> key.values().stream())
            .anyMatch(SoughtKey.of(value)::is);
  }

  /** A gap with no {@code keys} would pass for one of every key, so it says that it lists some. */
  private static JsonNode withoutKeys(Page gaps, ObjectMapper mapper) {
    List<Change> changes =
        gaps.changes().stream()
            .map(it -> Change.of(it.position(), requireNonNull(it.gap()).withKeys(null)))
            .toList();
    JsonNode page = mapper.valueToTree(gaps.with(changes));
    for (int at = 0; at < changes.size(); at++) {
      if (requireNonNull(gaps.changes().get(at).gap()).keys() != null) {
        ((ObjectNode) page.get("changes").get(at).get("gap")).put("listsKeys", true);
      }
    }
    return page;
  }

  private void gap(Context http) {
    String id = http.pathParam("id");
    Optional<Gap> gap =
        Following.awaitSomethingToGive(backend)
            .map(current -> current.gap(id))
            .orElseGet(
                () ->
                    backend.overdueGaps(0).stream()
                        .filter(part -> part.id().equals(id))
                        .findAny()
                        .or(() -> archive().gap(id)));
    answer(http, gap.orElseThrow(() -> Refusal.notFound("no gap has the id " + id)));
  }

  private void catalog(Context http) {
    http.json(archive().catalog().stream().filter(it -> !it.tellsOfNoEvent()).toList());
  }

  private void classes(Context http) {
    http.json(
        archive().catalog().stream().filter(Sighting::tellsOfNoEvent).map(Sighting::type).toList());
  }

  private void coverage(Context http) {
    LeftTriggers left =
        Following.awaitSomethingToGive(backend)
            .map(StoredFindings::leftTriggers)
            .orElse(LeftTriggers.UNKNOWN);
    http.json(CheckedTimes.of(backend.ledger().view(), left));
  }

  private void retention(Context http) {
    awaitCurrent();
    View view = backend.ledger().view();
    View.Storage storage = view.storage();
    http.json(
        new StorageUse(
            storage.retention(),
            view.reports(),
            storage.reportBytes(),
            view.gaps(),
            view.roster().size()));
  }

  private void changes(Context http) throws Exception {
    long after = after(http);
    int limit = Query.limit(http, PAGE_USUAL, Requests.PAGE_MOST);
    Duration wait = waitOf(http);
    http.contentType("application/json");
    if (wait.isZero()) {
      turns.inTurn(it -> it.result(bytes(feed(it, after).json(limit)))).handle(http);
      return;
    }
    admitFollower();
    try {
      new Following(backend, followersTurns, gapsAhead, http, after).answerWithPage(wait, limit);
    } finally {
      followers.release();
    }
  }

  static Duration waitOf(Context http) {
    return Duration.ofMillis(
        Query.number("waitMs", Query.text(http, "waitMs"), 0, 0, WAIT_MILLIS_MOST));
  }

  private void reportChanges(Context http) {
    int limit = Query.limit(http, PAGE_USUAL, Requests.PAGE_MOST);
    Feed feed = feed(http, after(http)).giving(Set.of(StoredFindings.Written.Kind.REPORT));
    if (Query.flag(http, "chains", true)) {
      http.contentType("application/json").result(bytes(feed.json(limit)));
    } else {
      answer(http, feed.changes(limit));
    }
  }

  private void stream(Context http) throws Exception {
    long after =
        Query.number("Last-Event-ID", http.header("Last-Event-ID"), after(http), 0, Long.MAX_VALUE);
    admitFollower();
    try {
      new Following(backend, followersTurns, gapsAhead, http, after).answerWithStream();
    } finally {
      followers.release();
    }
  }

  private Feed feed(Context http, long after) {
    return new Feed(backend.ledger(), archive(), after, Query.text(http, "lineage"))
        .giving(Query.kinds(http))
        .passedBy(gapsAhead);
  }

  private static byte[] bytes(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }

  /** A list needs no chains, and they can be a thousand times the size of the rest. */
  private static void answer(Context http, Object body) {
    http.json(Query.flag(http, "chains", true) ? body : WITHOUT_CHAINS.valueToTree(body));
  }

  @JsonIgnoreProperties({"events", "links"})
  private interface NoChain {}

  private void admitFollower() {
    if (!followers.tryAcquire()) {
      throw Refusal.unavailable("this monitor already has " + FOLLOWERS_MOST + " followers");
    }
  }

  private static long after(Context http) {
    return Query.number("after", Query.text(http, "after"), 0, 0, Long.MAX_VALUE);
  }
}
