package io.causeline.ledger.store;

import io.causeline.ledger.Audience;
import io.causeline.ledger.RefusedException;
import io.causeline.ledger.StoredWebhook;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/** The webhooks that were added to the running cluster. Each change gives a new list. */
record WebhookList(List<StoredWebhook> all) {
  static final WebhookList EMPTY = new WebhookList(List.of());

  /** Each has a thread, and cursors that are written with every entry. */
  private static final int MOST = 50;

  /** One that is added again keeps its id, and so its cursors. */
  WebhookList with(StoredWebhook wanted) {
    String id = all.stream().filter(wanted::hasSetAndUrlOf).findFirst().orElse(wanted).id();
    var added = new StoredWebhook(id, wanted.url(), wanted.set());
    List<StoredWebhook> others = all.stream().filter(it -> !it.id().equals(id)).toList();
    if (others.size() >= MOST) {
      throw new RefusedException("at most " + MOST + " webhooks can be added");
    }
    return new WebhookList(Stream.concat(others.stream(), Stream.of(added)).toList());
  }

  WebhookList without(String id) {
    List<StoredWebhook> others = all.stream().filter(it -> !it.id().equals(id)).toList();
    if (others.size() == all.size()) {
      throw new RefusedException("no webhook has the id " + id);
    }
    return new WebhookList(others);
  }

  /** By cursor. It remembers its answers, since one command may delete thousands of reports. */
  Function<String, Audience> audiences() {
    Map<String, Audience> known = new HashMap<>();
    return cursor -> known.computeIfAbsent(cursor, this::audienceOf);
  }

  private Audience audienceOf(String cursor) {
    return all.stream()
        .filter(webhook -> cursor.startsWith(webhook.cursor()))
        .map(webhook -> new Audience(webhook.set()))
        .findAny()
        .orElse(Audience.ALL);
  }

  boolean isOfRemoved(String cursor) {
    return cursor.startsWith(StoredWebhook.CURSORS)
        && all.stream().noneMatch(webhook -> cursor.startsWith(webhook.cursor()));
  }
}
