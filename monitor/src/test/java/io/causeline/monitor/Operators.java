package io.causeline.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.api.SetFile;
import io.causeline.ledger.Author;
import io.causeline.ledger.Basis;
import io.causeline.ledger.Changes;
import io.causeline.ledger.GivenUpChange;
import io.causeline.ledger.GroupMark;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.Revocation;
import io.causeline.ledger.SetEdit;
import io.causeline.ledger.StoredFindings;
import io.causeline.ledger.StoredWebhook;
import io.causeline.report.Event;
import io.causeline.report.Findings;
import io.causeline.report.Gap;
import io.causeline.report.Report;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Makes random changes on both sides of a recovery, and knows what must come of each. */
final class Operators {
  private static final List<String> SETS = List.of("docks", "payments", "trucks");
  private static final String MOVING = "rule moving { never any sends Moved }\n";
  private static final String FAILED = "rule failed { never any sends Failed }\n";
  private static final String LINK = "link";
  private static final String MARK = "mark";
  private static final String FLEET = "fleet";
  private static final String HOOK = "hook";
  private static final String URL = "https://chat.example/secret";

  private final Random random;
  private final String group;
  private int number;

  private final Set<String> reports = new HashSet<>();
  private final Set<String> gaps = new HashSet<>();
  private final Set<String> revoked = new HashSet<>();

  /** Each edit is made with a certificate of its own. */
  private final Map<String, List<String>> certificatesBySet = new HashMap<>();

  /** By set or setting, the last that was acknowledged since the recovery, or so far. */
  private Map<String, String> acknowledged = new HashMap<>();

  /** The same for what the recovery gave up. */
  private final Map<String, String> givenUp = new HashMap<>();

  /** By text, the certificate of the edit that first had it. */
  private final Map<String, String> certificateByText = new HashMap<>();

  private final Set<String> revokedSinceRecovery = new HashSet<>();
  private final Set<String> textsAtRecovery = new HashSet<>();

  Operators(Random random, Ledger ledger) {
    this.random = random;
    SETS.forEach(set -> apply(ledger, set, newText(set.equals("payments"))));
    report(ledger);
    group = ledger.archive().groups().get(0).id();
    changeSetting(HOOK, ledger);
    changeSetting(MARK, ledger);
  }

  /** Each call also stores a report and a gap. */
  void act(Ledger ledger, int changes) {
    report(ledger);
    for (int i = 0; i < changes; i++) {
      String set = SETS.get(random.nextInt(SETS.size()));
      switch (random.nextInt(13)) {
        case 0, 1 -> apply(ledger, set, newText(valueOf(set, ledger).contains(MOVING)));
        case 2 -> apply(ledger, set, valueOf(set, ledger));
        case 3, 4 -> moveRuleTo(set, ledger);
        case 5, 6 -> revoke(ledger, set);
        case 7, 10 -> changeSetting(MARK, ledger);
        case 11, 12 -> changeSetting(HOOK, ledger);
        case 8 -> changeSetting(LINK, ledger);
        default -> changeSetting(FLEET, ledger);
      }
    }
  }

  /** The result sends it, and waits in vain for a moment. */
  Runnable prepareFailingEdit(Ledger leader) {
    String set = SETS.get(random.nextInt(SETS.size()));
    Changes changes = changes(leader);
    SetEdit edit = SetEditor.compiler(false).compile(Map.of(set, FAILED), leader.view());
    return () ->
        assertThat(
                changes
                    .editSet(edit)
                    .handle((done, failure) -> failure == null)
                    .completeOnTimeout(false, 500, TimeUnit.MILLISECONDS)
                    .join())
            .isFalse();
  }

  void goOnAfterRecovery(Ledger ledger) {
    acknowledged.forEach(
        (topic, value) -> {
          if (!value.equals(valueOf(topic, ledger))) {
            givenUp.put(topic, value);
          }
        });
    acknowledged = new HashMap<>();
    revokedSinceRecovery.clear();
    textsAtRecovery.addAll(ledger.view().rules().texts().values());
  }

  void checkNothingIsUndone(Ledger ledger) {
    acknowledged.forEach((topic, value) -> assertThat(valueOf(topic, ledger)).isEqualTo(value));
    Map<String, String> texts = ledger.view().rules().texts();
    assertThat(texts.values()).noneMatch(FAILED::equals).anyMatch(it -> it.contains(MOVING));
    assertThat(texts.values())
        .as("edits whose authors the cluster had revoked")
        .filteredOn(it -> !textsAtRecovery.contains(it) && !acknowledged.containsValue(it))
        .noneMatch(it -> revokedSinceRecovery.contains(certificateByText.get(it)));
  }

  void checkAllIsBackOrShown(Ledger ledger) {
    StoredFindings stored = ledger.archive();
    assertThat(reports).allMatch(id -> stored.report(id).isPresent(), "is stored");
    assertThat(stored.gapsAfter(0, 1_000)).map(it -> it.value().reason()).containsAll(gaps);
    assertThat(ledger.view().storage().revoked()).containsAll(revoked);
    givenUp.forEach(
        (topic, value) -> {
          if (!value.equals(valueOf(topic, ledger))) {
            assertThat(waiting(ledger)).as(topic).anyMatch(it -> shows(it, topic, value));
            WithMonitors.eventually()
                .until(() -> String.valueOf(ledger.view().health().warning()).contains("given-up"));
          }
        });
  }

  void checkUncontestedEditsAreBack(Ledger ledger) {
    boolean contested =
        SETS.stream()
            .anyMatch(
                set ->
                    acknowledged.containsKey(set)
                        || editorsOf(set).stream().anyMatch(revoked::contains));
    if (!contested) {
      SETS.stream()
          .filter(givenUp::containsKey)
          .forEach(set -> assertThat(valueOf(set, ledger)).isEqualTo(givenUp.get(set)));
    }
  }

  /** Applies the settings, and the edits too unless a rule may have moved since. */
  void decideOnTheRest(Ledger ledger) {
    boolean takesEdits = SETS.stream().noneMatch(acknowledged::containsKey);
    List<String> wanted = new ArrayList<>();
    givenUp.forEach(
        (topic, value) -> {
          if (takesEdits || !SETS.contains(topic)) {
            waiting(ledger).stream()
                .filter(it -> shows(it, topic, value))
                .forEach(it -> wanted.add(it.id()));
            acknowledged.put(topic, value);
          }
        });
    new SetEditor(ledger).applyGivenUp(wanted, false, changes(ledger)).join();
    changes(ledger).discardGivenUp(waiting(ledger).stream().map(GivenUpChange::id).toList()).join();
    assertThat(waiting(ledger)).isEmpty();
  }

  private static List<GivenUpChange> waiting(Ledger ledger) {
    return ledger.archive().givenUp("");
  }

  private static boolean shows(GivenUpChange change, String topic, String value) {
    String brief = change.inBrief();
    return switch (topic) {
      case LINK -> brief.equals("links set logs " + value);
      case MARK -> brief.startsWith(value.isEmpty() ? "groups reopen" : "groups mute");
      case HOOK ->
          brief.startsWith(value.isEmpty() ? "webhooks remove" : "webhooks add")
              && (value.isEmpty() || value.endsWith("#values") == brief.endsWith("with values"));
      case FLEET -> brief.equals(value + " fleet");
      default -> topic.equals(change.made().set()) && value.equals(change.text());
    };
  }

  private String valueOf(String topic, Ledger ledger) {
    ledger.latestChange();
    return switch (topic) {
      case LINK -> ledger.archive().links().getOrDefault("logs", "");
      case MARK -> lengthOf(ledger.archive().groups().get(0).mark());
      case HOOK -> ledger.view().webhooks().stream().map(StoredWebhook::url).findAny().orElse("");
      case FLEET -> ledger.view().fleetOff() ? "off" : "on";
      default -> ledger.view().rules().textOf(topic);
    };
  }

  private static String lengthOf(@Nullable GroupMark mute) {
    return mute == null
        ? ""
        : "" + Duration.between(mute.since(), Objects.requireNonNull(mute.until()));
  }

  private void changeSetting(String topic, Ledger ledger) {
    String old = valueOf(topic, ledger);
    boolean takesAway = !old.isEmpty() && random.nextBoolean();
    Changes changes = changes(ledger);
    switch (topic) {
      case HOOK -> {
        String url = old.equals(URL) || random.nextBoolean() ? URL + "#values" : URL;
        (takesAway
                ? changes.removeWebhook(ledger.view().webhooks().get(0).id())
                : changes.addWebhook(StoredWebhook.withNewId(url, null)))
            .join();
      }
      case LINK -> changes.setLink("logs", "https://logs.example/" + number).join();
      case FLEET -> changes.switchFleet(old.equals("off")).join();
      default ->
          changes
              .markGroup(group, takesAway ? null : GroupMark.State.MUTED, 3_600L * number, "")
              .join();
    }
    acknowledged.put(topic, valueOf(topic, ledger));
  }

  private void moveRuleTo(String set, Ledger ledger) {
    String from = SETS.stream().filter(it -> valueOf(it, ledger).contains(MOVING)).findAny().get();
    apply(ledger, from, newText(false));
    apply(ledger, set, newText(true));
  }

  private String newText(boolean withMoving) {
    return "rule r" + ++number + " { never any sends Other }\n" + (withMoving ? MOVING : "");
  }

  private void apply(Ledger ledger, String set, String text) {
    Changes changes = changes(ledger);
    editorsOf(set).add("" + number);
    certificateByText.putIfAbsent(text, "" + number);
    new SetEditor(ledger).apply(new SetFile(set, set, text, false, false, 0), changes);
    acknowledged.put(set, text);
  }

  /** The author of the set's latest edit, on whichever side that was. */
  private void revoke(Ledger ledger, String set) {
    List<String> editors = editorsOf(set);
    String serial = editors.get(editors.size() - 1);
    Instant expires = Instant.now().plus(Duration.ofDays(7));
    changes(ledger).revoke(List.of(new Revocation(serial, "ada", expires))).join();
    revoked.add(serial);
    revokedSinceRecovery.add(serial);
  }

  private List<String> editorsOf(String set) {
    return certificatesBySet.computeIfAbsent(set, it -> new ArrayList<>());
  }

  private Changes changes(Ledger ledger) {
    long seen = ledger.latestChange();
    number++;
    return ledger.changes(
        new Basis(number, seen, seen), new Author("ada", null, "" + number, null, null));
  }

  private void report(Ledger ledger) {
    String id = "%032x".formatted(++number);
    Instant now = Instant.now();
    var send =
        new Event(
            "e", Event.Kind.SEND, "n", "Dock/1", "Dock", null, 1L, false, "Moved", Map.of(), now);
    var report =
        new Report(
            id,
            "moving",
            1,
            "never",
            "",
            Map.of(),
            "e",
            List.of(),
            null,
            true,
            null,
            now,
            null,
            List.of(send),
            List.of());
    var gap = new Gap(id, List.of("moving"), now, now, id, null, null, null, List.of());
    ledger
        .submit(new Findings(List.of(report), List.of(gap), List.of(), Map.of(), Map.of()))
        .join();
    reports.add(id);
    gaps.add(id);
  }
}
