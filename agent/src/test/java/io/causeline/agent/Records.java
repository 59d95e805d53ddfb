package io.causeline.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.recorder.doubles.Transcript;
import io.causeline.recorder.doubles.Transcript.Entry;
import io.causeline.wire.Notice;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.Stamp;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.DynamicTest;

/** What the agents recorded, and its comparison with the application's own log. */
final class Records {
  private final Map<Long, Entry> byId = new LinkedHashMap<>();
  private final List<Notice> notices = new ArrayList<>();

  Records(List<Transcript> nodes) {
    for (Transcript node : nodes) {
      byId.putAll(Settled.of(node.entries()));
      node.notices().stream()
          .filter(
              it ->
                  !(it instanceof Notice.Ties
                      || it instanceof Notice.Associated
                      || it instanceof Notice.Parted
                      || it instanceof Notice.CanPersist
                      || it instanceof Notice.OwnNames
                      || it instanceof Notice.Cluster))
          .forEach(notices::add);
    }
  }

  List<Entry> all() {
    return List.copyOf(byId.values());
  }

  Entry withId(long id) {
    return Objects.requireNonNull(byId.get(id));
  }

  List<Entry> of(RecordKind kind) {
    return byId.values().stream().filter(entry -> entry.kind() == kind).toList();
  }

  /** The different reasons given for losses. */
  Set<String> losses() {
    return notices.stream()
        .flatMap(
            notice -> notice instanceof Notice.Loss loss ? Stream.of(loss.cause().text()) : null)
        .collect(Collectors.toSet());
  }

  List<Notice> notices() {
    return notices;
  }

  /** The id of the note that the record is about, else its message's type. */
  static String idOf(Entry entry) {
    return entry.message().equals("Note")
        ? String.valueOf(entry.fields().get("id"))
        : entry.message();
  }

  /** The actors that have a record whose cause or predecessor is unknown. */
  List<String> withUnknownPast() {
    return byId.values().stream()
        .filter(entry -> Stamp.isUnknown(entry.cause()) || entry.previous() == Stamp.UNKNOWN)
        .map(entry -> entry.actorId() + " " + entry.kind() + " " + entry.message())
        .distinct()
        .toList();
  }

  void assertOnlyApplicationActors() {
    assertThat(
            byId.values().stream()
                .filter(entry -> entry.role().nature() == Role.Nature.PLAIN)
                .map(entry -> entry.role().className())
                .filter(name -> !name.startsWith("testapp."))
                .distinct())
        .as("the framework's own actors")
        .isEmpty();
  }

  /** One test for each scenario in the log. */
  Stream<DynamicTest> scenarioTests(List<App.Logged> log) {
    return log.stream()
        .map(App.Logged::scenario)
        .distinct()
        .map(name -> DynamicTest.dynamicTest(name, () -> assertMatch(name, log)));
  }

  /**
   * Asserts that the scenario's receives are exactly those recorded, each with its true causes and
   * its true sender.
   */
  void assertMatch(String scenario, List<App.Logged> log) {
    List<App.Logged> truth = log.stream().filter(line -> line.scenario().equals(scenario)).toList();
    assertThat(truth).as("the log of " + scenario).isNotEmpty();
    Set<String> actors = truth.stream().map(App.Logged::actor).collect(Collectors.toSet());
    List<String> recorded =
        byId.values().stream()
            .filter(entry -> isIn(scenario, actors, entry))
            .map(entry -> describe(scenario, entry))
            .sorted()
            .toList();
    List<String> expected = truth.stream().map(Records::describe).sorted().toList();
    if (!recorded.equals(expected)) {
      assertThat(sample(recorded, expected)).isEqualTo(sample(expected, recorded));
      assertThat(recorded).hasSameSizeAs(expected);
    }
  }

  /** Asserts that an actor's steps are numbered from 1 and in the order in which it took them. */
  void assertOrder(String actor, List<App.Logged> log) {
    List<Entry> steps =
        of(RecordKind.STEP).stream().filter(step -> step.actorId().equals(actor)).toList();
    assertThat(steps.stream().map(Records::idOf).toList())
        .isEqualTo(
            log.stream()
                .filter(line -> line.actor().equals(actor) && line.kind().equals("step"))
                .map(App.Logged::id)
                .toList());
    for (int i = 0; i < steps.size(); i++) {
      assertThat(steps.get(i).step()).isEqualTo(i + 1);
    }
  }

  /** The nearest receives of a note that caused the record, named as the application names them. */
  Set<String> causesOf(Entry entry) {
    Set<String> found = new TreeSet<>();
    Set<Long> seen = new HashSet<>();
    ArrayDeque<Long> next = new ArrayDeque<>(List.of(entry.cause()));
    while (!next.isEmpty()) {
      long id = next.pop();
      Entry cause = byId.get(id);
      if (id == Stamp.NONE || !seen.add(id)) {
        continue;
      } else if (cause == null
          || (cause.role().nature() == Role.Nature.OPAQUE && cause.kind() == RecordKind.STEP)) {
        found.add("unknown");
        continue;
      } else if (cause.kind() == RecordKind.WAIT) {
        next.add(cause.previous());
      } else if (cause.kind() == RecordKind.ROOT && cause.cause() == Stamp.NONE) {
        found.add("root");
      } else if (isReceiveOfNote(cause)) {
        found.add(idOf(cause) + "@" + cause.actorId());
      } else {
        next.add(cause.cause());
      }
      if (cause.kind() == RecordKind.JOIN) {
        next.add(cause.previous());
      }
    }
    return found;
  }

  /** Whether recorded links lead from one record to the other. */
  boolean isBefore(Entry earlier, Entry later) {
    return isBefore(earlier, later, any -> true);
  }

  /** The same by way of the records that pass a test. */
  boolean isBefore(Entry earlier, Entry later, Predicate<Entry> passed) {
    Set<Long> seen = new HashSet<>();
    ArrayDeque<Long> next = new ArrayDeque<>(List.of(later.id()));
    while (!next.isEmpty()) {
      Entry at = byId.get(next.pop());
      if (at != null && passed.test(at) && seen.add(at.id())) {
        next.addAll(List.of(at.previous(), at.cause()));
      }
    }
    return seen.contains(earlier.id());
  }

  private static boolean isReceiveOfNote(Entry entry) {
    return entry.message().equals("Note")
        && (entry.kind() == RecordKind.STEP || entry.kind() == RecordKind.JOIN);
  }

  private static boolean isIn(String scenario, Set<String> actors, Entry entry) {
    if (entry.role().nature() == Role.Nature.OPAQUE) {
      return false;
    } else if (isReceiveOfNote(entry)) {
      return idOf(entry).startsWith(scenario + "/");
    }
    String actor = entry.actorId();
    return entry.kind() == RecordKind.STEP
        && actor.startsWith(scenario + "-")
        && actors.contains(actor);
  }

  /** A watcher sends itself the message of a {@code watchWith}, for the other's death notice. */
  private @Nullable Entry originOf(Entry receive) {
    Entry send = byId.get(receive.cause());
    Entry arrival =
        send != null && send.kind() == RecordKind.SEND && send.id() == receive.previous()
            ? byId.get(send.previous())
            : null;
    Entry notice =
        arrival != null && arrival.kind() == RecordKind.ASIDE ? byId.get(arrival.cause()) : null;
    return notice != null && notice.kind() == RecordKind.STOP ? notice : send;
  }

  private String describe(String scenario, Entry entry) {
    Entry send = originOf(entry);
    boolean byActor =
        send != null
            && (send.role().nature() == Role.Nature.PLAIN || send.role().outlivesIncarnations());
    return describe(
        new App.Logged(
            scenario,
            entry.kind() == RecordKind.STEP ? "step" : "join",
            entry.actorId(),
            idOf(entry),
            causesOf(entry),
            send != null && byActor ? send.actorId() : ""));
  }

  private static String describe(App.Logged line) {
    return "%s of %s at %s, sent by '%s' because of %s"
        .formatted(line.kind(), line.id(), line.actor(), line.sender(), line.causes());
  }

  private static List<String> sample(List<String> lines, List<String> without) {
    Set<String> others = new HashSet<>(without);
    return lines.stream().filter(line -> !others.contains(line)).limit(4).toList();
  }
}
