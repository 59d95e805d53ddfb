package io.causeline.api.server;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.causeline.api.ApiConfig;
import io.causeline.api.Backend;
import io.causeline.api.Caller;
import io.causeline.api.Query;
import io.causeline.api.Refusal;
import io.causeline.api.Requests;
import io.causeline.api.RuleFile;
import io.causeline.api.SetFile;
import io.causeline.api.SetInfo;
import io.causeline.api.WebhookInfo;
import io.causeline.api.webhook.Receiver;
import io.causeline.ledger.Changes;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.NamedSet;
import io.causeline.ledger.SetVersion;
import io.causeline.ledger.StoredFindings;
import io.causeline.ledger.StoredRules;
import io.causeline.ledger.StoredWebhook;
import io.causeline.ledger.View;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The paths for sets of rules and their webhooks. */
final class SetRoutes {
  private static final int URL_CHARACTERS_MOST = 2_048;

  private final Backend backend;
  private final Ledger ledger;
  private final List<URI> configuredWebhooks;

  SetRoutes(Backend backend, List<URI> configuredWebhooks) {
    this.configuredWebhooks = configuredWebhooks;
    this.backend = backend;
    ledger = backend.ledger();
  }

  void addTo(RoutesConfig routes, WriteRoutes writes) {
    routes.get("/api/v1/rules", http -> http.json(defaultFile(current().rules())));
    routes.get("/api/v1/sets", this::list);
    routes.get("/api/v1/sets/{set}", this::show);
    routes.get("/api/v1/sets/{set}/history", http -> http.json(history(setOf(http), 0)));
    routes.get(
        "/api/v1/webhooks",
        http -> http.json(current().webhooks().stream().map(SetRoutes::shown).toList()));

    writes.change(
        routes,
        "rules",
        Requests.ApplyRules.class,
        (http, it, to) -> completedFuture(defaultFile(apply(http, NamedSet.DEFAULT, it, to))));
    writes.change(
        routes,
        "rules/clear",
        Requests.Nothing.class,
        (http, unused, to) -> clear(http, NamedSet.DEFAULT, to));
    writes.change(
        routes,
        "sets/{set}",
        Requests.ApplyRules.class,
        (http, it, to) -> completedFuture(file(setOf(http), apply(http, setOf(http), it, to))));
    writes.change(
        routes,
        "sets/{set}/clear",
        Requests.Nothing.class,
        (http, unused, to) -> clear(http, known(setOf(http)), to));
    writes.change(routes, "sets/{set}/revert", Requests.Revert.class, this::revert);
    writes.change(
        routes,
        "sets/{set}/webhooks",
        Requests.AddWebhook.class,
        (http, it, to) -> addWebhook(it.url(), known(setOf(http)), to));
    writes.change(
        routes, "webhooks", Requests.AddWebhook.class, (it, to) -> addWebhook(it.url(), null, to));
    writes.change(
        routes, "webhooks/remove", Requests.Id.class, (it, to) -> to.removeWebhook(it.id()));
  }

  private View current() {
    ledger.latestChange();
    return ledger.view();
  }

  private static String setOf(Context http) {
    return SetFile.checkedName(http.pathParam("set"));
  }

  /** With the version of all the rules, which also rises with a switch or another set's edit. */
  private static RuleFile defaultFile(StoredRules rules) {
    return new RuleFile(rules.version(), rules.textOf(NamedSet.DEFAULT));
  }

  /** Only its history has the version of a set that was removed. */
  private RuleFile file(String set, StoredRules rules) {
    return rules
        .set(set)
        .map(it -> new RuleFile(it.version(), it.text()))
        .orElseGet(
            () ->
                new RuleFile(
                    history(set, 0).stream().mapToInt(SetVersion::version).max().orElse(0), ""));
  }

  private void list(Context http) {
    StoredRules rules = current().rules();
    List<SetInfo> sets = new ArrayList<>(SetInfo.allOf(rules));
    if (Query.flag(http, "cleared", false)) {
      StoredFindings archive = ledger.archive().proven();
      for (String set : archive.setsWithHistory()) {
        if (rules.set(set).isEmpty()) {
          List<SetVersion> versions = archive.versionsOf(set, 0);
          SetVersion last = versions.get(versions.size() - 1);
          sets.add(new SetInfo(set, last.version(), last.appliedAt(), List.of(), ""));
        }
      }
    }
    http.json(sets);
  }

  private void show(Context http) {
    String set = setOf(http);
    String wanted = Query.text(http, "version");
    int version = (int) Query.number("version", wanted, 0, 1, Integer.MAX_VALUE);
    http.json(
        wanted == null ? file(set, current().rules()) : new RuleFile(version, text(set, version)));
  }

  private List<SetVersion> history(String set, int textOf) {
    List<SetVersion> versions = ledger.archive().versionsOf(set, textOf);
    if (versions.isEmpty() && !set.equals(NamedSet.DEFAULT)) {
      List<String> names = ledger.view().rules().sets().stream().map(NamedSet::name).toList();
      throw Refusal.notFound(
          "no set of rules is named '%s'; %s"
              .formatted(
                  set,
                  names.isEmpty()
                      ? "none is installed"
                      : "the sets are: " + String.join(", ", names)));
    }
    return versions;
  }

  /** A mistyped name must not look like a set that was removed, or that has a webhook. */
  private String known(String set) {
    history(set, 0);
    return set;
  }

  private String text(String set, int version) {
    return history(set, version).stream()
        .flatMap(it -> Stream.ofNullable(it.text()))
        .findAny()
        .orElseThrow(
            () ->
                Refusal.notFound(
                    "the set %s has no version %d; its history lists those that are kept"
                        .formatted(set, version)));
  }

  private StoredRules apply(Context http, String set, Requests.ApplyRules file, Changes to) {
    return backend.applyRules(
        new SetFile(set, file.name(), file.text(), false, restartOthers(http), 0), to);
  }

  private CompletableFuture<Void> clear(Context http, String set, Changes to) {
    backend.applyRules(new SetFile(set, "", "", true, restartOthers(http), 0), to);
    return completedFuture(null);
  }

  private CompletableFuture<RuleFile> revert(Context http, Requests.Revert request, Changes to) {
    String set = setOf(http);
    String text = text(set, request.version());
    var old =
        new SetFile(
            set,
            "version " + request.version(),
            text,
            text.isEmpty(),
            restartOthers(http),
            request.version());
    return completedFuture(file(set, backend.applyRules(old, to)));
  }

  private static boolean restartOthers(Context http) {
    boolean restarts = Query.flag(http, "restartOthers", false);
    if (restarts) {
      Caller.authorOf(http).requireToOwn(null);
    }
    return restarts;
  }

  private void refuseToPostTwice(String url, @Nullable String set) {
    String twice = "this URL would get reports twice, since ";
    if (configuredWebhooks.stream().map(Receiver::withoutValues).anyMatch(url::equals)) {
      throw Refusal.badInput(twice + "the monitors have it as a --webhook");
    }
    for (StoredWebhook other : current().webhooks()) {
      if ((set == null) != (other.set() == null)
          && url.equals(Receiver.withoutValues(URI.create(other.url())))) {
        throw Refusal.badInput(twice + "the webhook " + other.id() + " has it; remove that first");
      }
    }
  }

  private CompletableFuture<WebhookInfo> addWebhook(String url, @Nullable String set, Changes to) {
    if (url.length() > URL_CHARACTERS_MOST) {
      throw Refusal.badInput("a webhook's URL has at most " + URL_CHARACTERS_MOST + " characters");
    }
    try {
      URI parsed = ApiConfig.webhook(new URI(url));
      refuseToPostTwice(Receiver.withoutValues(parsed), set);
      var webhook = StoredWebhook.withNewId(url, set);
      return to.addWebhook(webhook).thenApplyAsync(done -> shown(asStored(webhook)));
    } catch (URISyntaxException e) {
      throw Refusal.badInput("the webhook's URL is malformed: " + e.getReason());
    }
  }

  /** One that was added before has kept its first id. */
  private StoredWebhook asStored(StoredWebhook added) {
    return current().webhooks().stream()
        .filter(added::hasSetAndUrlOf)
        .findAny()
        .orElseThrow(() -> new Refusal(409, "the webhook was added, and has since been removed"));
  }

  private static WebhookInfo shown(StoredWebhook stored) {
    URI url = URI.create(stored.url());
    return new WebhookInfo(
        stored.id(), url.getAuthority(), stored.set(), Receiver.takesValues(url));
  }
}
