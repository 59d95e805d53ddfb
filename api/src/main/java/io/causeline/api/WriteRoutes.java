package io.causeline.api;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.Member;
import io.causeline.ledger.Retention;
import io.causeline.report.Json;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;

/** The paths that change something. Each answers once its change is acknowledged. */
final class WriteRoutes {
  /** Every field of a request is required. */
  private static final ObjectMapper STRICT =
      Json.MAPPER.copy().setDefaultSetterInfo(JsonSetter.Value.construct(Nulls.FAIL, Nulls.FAIL));

  private final Backend backend;
  private final Ledger ledger;

  WriteRoutes(Backend backend) {
    this.backend = backend;
    this.ledger = backend.ledger();
  }

  void addTo(RoutesConfig routes) {
    post(routes, "rules", Requests.ApplyRules.class, this::applyRules);
    post(routes, "rules/clear", Requests.Nothing.class, unused -> clearRules());
    post(routes, "retention", Retention.class, ledger::retain);
    post(routes, "switches", Requests.SetSwitch.class, this::setSwitch);
    post(routes, "nodes/gone", Requests.Named.class, node -> backend.nodeGone(node.name()));
    post(
        routes,
        "reports/delete",
        Requests.DeleteReports.class,
        reports -> ledger.deleteReports(reports.ids()).thenApply(Requests.Deleted::new));
    post(routes, "monitors/add", Requests.Named.class, it -> ledger.addMonitor(member(it.name())));
    post(routes, "monitors/remove", Requests.Named.class, it -> ledger.removeMonitor(it.name()));
    post(
        routes,
        "monitors/replace",
        Requests.Replace.class,
        it -> ledger.replaceMonitor(it.name(), member(it.with())));
    post(
        routes, "monitors/recover", Requests.Recover.class, it -> ledger.recoverWithout(it.lost()));
  }

  private CompletableFuture<RuleFile> applyRules(Requests.ApplyRules file) {
    return backend
        .applyRules(file.name(), file.text())
        .thenApply(rules -> new RuleFile(rules.version(), rules.text()));
  }

  private CompletableFuture<?> clearRules() {
    return ledger.applyRules("", List.of()).thenAccept(rules -> {});
  }

  private CompletableFuture<?> setSwitch(Requests.SetSwitch request) {
    return switch (request.scope()) {
      case RULE -> ledger.switchRule(request.name(), request.on()).thenAccept(rules -> {});
      case NODE -> ledger.switchNode(knownNode(request.name()), request.on());
      case FLEET -> ledger.switchFleet(request.on());
    };
  }

  /** A mistyped name must not look like a node that was switched off. */
  private String knownNode(String name) {
    if (!ledger.view().nodesOff().contains(name)
        && ledger.view().roster().stream().noneMatch(node -> node.name().equals(name))) {
      throw Refusal.notFound("no node has the name " + name);
    }
    return name;
  }

  private Member member(String address) {
    try {
      return backend.member(address);
    } catch (IllegalArgumentException e) {
      throw Refusal.badInput(String.valueOf(e.getMessage()));
    }
  }

  private static <T> void post(
      RoutesConfig routes, String path, Class<T> type, Function<T, CompletableFuture<?>> change) {
    routes.post(
        "/api/v1/" + path,
        http -> {
          try {
            Object result = change.apply(body(http, type)).get();
            http.json(result == null ? Map.of() : result);
          } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
          }
        });
  }

  private static <T> T body(Context http, Class<T> type) throws IOException {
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
