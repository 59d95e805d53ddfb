package io.causeline.api.server;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.CoercionAction;
import com.fasterxml.jackson.databind.cfg.CoercionInputShape;
import io.causeline.api.Backend;
import io.causeline.api.Caller;
import io.causeline.api.Refusal;
import io.causeline.api.Requests;
import io.causeline.api.Switch;
import io.causeline.ledger.Author;
import io.causeline.ledger.Basis;
import io.causeline.ledger.Changes;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.Member;
import io.causeline.ledger.OvertakenException;
import io.causeline.ledger.Retention;
import io.causeline.report.Json;
import io.causeline.wire.Origin;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/** The paths that change something. Each answers once its change is acknowledged. */
final class WriteRoutes {
  /** Every field of a request is required, once and with its own type. */
  private static final ObjectMapper STRICT = strictMapper();

  private final Backend backend;
  private final Ledger ledger;

  WriteRoutes(Backend backend) {
    this.backend = backend;
    this.ledger = backend.ledger();
  }

  private static ObjectMapper strictMapper() {
    ObjectMapper strict =
        Json.MAPPER
            .copy()
            .setDefaultSetterInfo(JsonSetter.Value.construct(Nulls.FAIL, Nulls.FAIL))
            .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .enable(DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS);
    for (CoercionInputShape shape : CoercionInputShape.values()) {
      strict.coercionConfigDefaults().setCoercion(shape, CoercionAction.Fail);
    }
    return strict;
  }

  void addTo(RoutesConfig routes, List<URI> configuredWebhooks) {
    routes.get("/api/v1/basis", http -> http.json(new Requests.Numbered(ledger.latestChange())));
    routes.get("/api/v1/outage", http -> http.json(new Requests.Numbered(ledger.outage())));
    routes.post("/api/v1/monitors/init", this::found);
    new AuditRoutes(ledger).addTo(routes, this);
    new SetRoutes(backend, configuredWebhooks).addTo(routes, this);
    new GivenUpRoutes(backend).addTo(routes, this);
    new GroupRoutes(ledger).addTo(routes, this);
    change(routes, "retention", Retention.class, (it, to) -> to.retain(it));
    change(routes, "switches", Requests.SetSwitch.class, this::setSwitch);
    change(routes, "nodes/gone", Requests.Named.class, (it, to) -> backend.nodeGone(it.name(), to));
    change(routes, "nodes/all-back", Requests.Nothing.class, (it, to) -> to.declareAllBack());
    change(
        routes,
        "nodes/end-seen",
        Requests.EndSeen.class,
        (it, to) -> to.noteEnd(it.id(), it.end()));
    change(routes, "nodes/expected", Requests.Expected.class, WriteRoutes::expect);
    change(routes, "nodes/ended", Requests.Run.class, (it, to) -> backend.runGone(it.id(), to));
    change(
        routes, "monitors/add", Requests.Named.class, (it, to) -> to.addMonitor(member(it.name())));
    change(
        routes, "monitors/remove", Requests.Named.class, (it, to) -> to.removeMonitor(it.name()));
    change(
        routes,
        "monitors/replace",
        Requests.Replace.class,
        (it, to) -> to.replaceMonitor(it.name(), member(it.with())));
    change(
        routes,
        "reports/delete",
        Requests.DeleteReports.class,
        (it, to) -> to.deleteReports(it.ids()).thenApply(Requests.Deleted::new));
    routes.post("/api/v1/monitors/recover", this::recover);
  }

  private void found(Context http) {
    Author author = Caller.authorOf(http);
    author.requireToOwn(null);
    boolean founded = ledger.allowFounding();
    if (!founded) {
      ledger.note(author, "monitors init", "");
    }
    http.json(new Requests.Founded(founded));
  }

  private void recover(Context http) throws Exception {
    Author author = Caller.authorOf(http);
    author.requireToOwn(null);
    long outage = numbers(http, "outage", Set.of(1))[0];
    Requests.Recover request = body(http, Requests.Recover.class);
    List<String> lost = request.lost();
    AuditRoutes.requireRevocable(http, request.revoked());
    // They come first, so that the cluster never serves without them.
    ledger.revokeOnceReady(author, request.revoked());
    answer(http, ledger.recoverWithout(lost, outage));
    ledger.note(
        author, "monitors recover", lost.isEmpty() ? "" : "without " + String.join(", ", lost));
  }

  private static CompletableFuture<?> expect(Requests.Expected node, Changes to) {
    if (!node.name().matches("[\\w.-]{1,253}")
        || Origin.parse(node.run().origin().text()) == null
        || node.run().endMillis() <= node.run().startMillis()
        || node.agoMillis() < 0) {
      throw Refusal.badInput("that is no pod's name, or no run of a container");
    }
    return to.expectNode(node.name(), node.run(), TimeUnit.MILLISECONDS.toMicros(node.agoMillis()));
  }

  private CompletableFuture<?> setSwitch(Requests.SetSwitch request, Changes to) {
    if (request.scope() == Switch.Scope.FLEET && !request.name().isEmpty()) {
      throw Refusal.badInput("the fleet is every node, so its name must be empty");
    }
    return switch (request.scope()) {
      case RULE -> backend.switchRule(request.name(), request.on(), to).thenAccept(rules -> {});
      case NODE -> to.switchNode(knownNode(request.name()), request.on());
      case FLEET -> to.switchFleet(request.on());
    };
  }

  /** A mistyped name must not look like a node that was switched off. */
  private String knownNode(String name) {
    if (!knows(name)) {
      // Only a view that is current can say so.
      ledger.latestChange();
      if (!knows(name)) {
        throw Refusal.notFound("no node has the name " + name);
      }
    }
    return name;
  }

  private boolean knows(String name) {
    return ledger.view().nodesOff().contains(name)
        || ledger.view().roster().stream().anyMatch(node -> node.name().equals(name));
  }

  private Member member(String address) {
    try {
      return backend.member(address);
    } catch (IllegalArgumentException e) {
      throw Refusal.badInput(String.valueOf(e.getMessage()));
    }
  }

  /** Carries out a request whose path or query matters too. */
  interface Request<T> {
    CompletableFuture<?> carryOut(Context http, T body, Changes to);
  }

  <T> void change(
      RoutesConfig routes,
      String path,
      Class<T> type,
      BiFunction<T, Changes, CompletableFuture<?>> change) {
    change(routes, path, type, (http, body, to) -> change.apply(body, to));
  }

  <T> void change(RoutesConfig routes, String path, Class<T> type, Request<T> request) {
    routes.post(
        "/api/v1/" + path,
        http -> {
          Basis basis = basisOf(http);
          try {
            answer(
                http,
                request.carryOut(
                    http, body(http, type), ledger.changes(basis, Caller.authorOf(http))));
          } catch (OvertakenException e) {
            throw new Refusal(409, String.valueOf(e.getMessage()));
          }
        });
  }

  static Basis basisOf(Context http) {
    long[] named = numbers(http, "basis", Set.of(1, 3));
    return named.length == 1
        ? new Basis(ThreadLocalRandom.current().nextLong(), named[0], named[0])
        : new Basis(named[0], named[1], named[2]);
  }

  /** Without the header, a request that was delayed on its way could not be told from a new one. */
  private static long[] numbers(Context http, String source, Set<Integer> counts) {
    String header = http.header(Requests.BASIS);
    if (header == null) {
      throw new Refusal(
          428,
          "a change needs the header %s, with the number that GET /api/v1/%s gave just before"
              .formatted(Requests.BASIS, source));
    }
    try {
      long[] numbers = Stream.of(header.split(" ")).mapToLong(Long::parseLong).toArray();
      if (!counts.contains(numbers.length)) {
        throw new NumberFormatException();
      }
      return numbers;
    } catch (NumberFormatException e) {
      throw Refusal.badInput("the header " + Requests.BASIS + " is malformed");
    }
  }

  private static void answer(Context http, CompletableFuture<?> change) throws Exception {
    try {
      Object result = change.get();
      http.json(result == null ? Map.of() : result);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  static <T> T body(Context http, Class<T> type) throws IOException {
    byte[] bytes = http.bodyInputStream().readNBytes(Requests.BYTES_MOST + 1);
    if (bytes.length > Requests.BYTES_MOST) {
      throw new Refusal(413, "a request may have at most " + Requests.BYTES_MOST + " bytes");
    }
    try {
      T request = STRICT.readValue(bytes, type);
      if (request == null) {
        throw Refusal.badInput("the request must be a JSON object");
      }
      return request;
    } catch (JsonProcessingException e) {
      throw Refusal.badInput("the request is malformed: " + e.getOriginalMessage());
    }
  }
}
