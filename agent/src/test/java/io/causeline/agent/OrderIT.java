package io.causeline.agent;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.causeline.recorder.doubles.Transcript.Entry;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.EventKind;
import io.causeline.wire.Mark;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.Stamp;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Checks what an application says of its waits, tasks, streams and requests against the records.
 */
class OrderIT {
  private final Map<Long, Entry> byId = new HashMap<>();
  private final Map<String, Entry> sends = new HashMap<>();

  @TestFactory
  Stream<DynamicTest> everyClaimHolds() throws Exception {
    try (FakeMonitor monitor = new FakeMonitor(FakeMonitor.NAMED, FakeMonitor.Manner.KEEPS)) {
      // With two cores, JDK 17's futures have another default executor.
      List<String> options =
          List.of(App.agent(monitor, "order"), App.noStopsAtExit(), "-XX:ActiveProcessorCount=2");
      App.Result result = App.run(options, "OrderApp");
      Records records = monitor.records();
      assertThat(result.errors()).doesNotContain("causeline");
      assertThat(records.losses()).isEmpty();
      assertThat(records.withUnknownPast()).isEmpty();
      assertThat(records.all())
          .as("the records of 2,000 callbacks, of which one sends")
          .filteredOn(entry -> entry.actorId().equals("silentLoop-looper"))
          .hasSizeBetween(3, 10);
      // Scala 3 names a stage's nameless logic after the outermost class around it.
      String ownStage = App.classPath().contains("pekko-actor_3") ? "ElementScenes" : "OneBehind";
      assertThat(records.of(RecordKind.ASIDE))
          .map(aside -> aside.shape() == null ? null : aside.shape().unfollowedStage())
          .contains(ownStage, "StatefulMapConcat", "a long run of elements");
      Map<String, List<String[]>> byScenario = claimsOf(result);
      assertThat(byScenario).containsKeys("twoSends", "inputStream");
      if (System.getProperty("skip") == null) {
        assertThat(byScenario).containsKeys("typedProbe", "httpFlow");
      }
      return testsOf(records, result);
    }
  }

  private static Map<String, List<String[]>> claimsOf(App.Result result) {
    return result.output().stream()
        .filter(line -> line.startsWith("CLAIM\t"))
        .map(line -> line.split("\t"))
        .collect(
            Collectors.groupingBy(
                claim -> claim[1].split("/")[0], LinkedHashMap::new, Collectors.toList()));
  }

  /** A test for each scenario. */
  Stream<DynamicTest> testsOf(Records records, App.Result result) {
    index(records);
    Map<String, List<String[]>> byScenario = claimsOf(result);
    assertThat(byScenario).isNotEmpty();
    return byScenario.entrySet().stream()
        .map(
            claims ->
                DynamicTest.dynamicTest(
                    claims.getKey(), () -> claims.getValue().forEach(this::check)));
  }

  void checkAll(Records records, App.Result result) {
    index(records);
    assertThat(result.output())
        .filteredOn(line -> line.startsWith("CLAIM\t"))
        .isNotEmpty()
        .allSatisfy(line -> check(line.split("\t")));
  }

  private void index(Records records) {
    records.all().forEach(entry -> byId.put(entry.id(), entry));
    records.all().stream()
        .filter(OrderIT::isSend)
        .forEach(send -> sends.put(Records.idOf(send), send));
  }

  @Test
  void fibersAndReactorsJoinsAreFollowedAndCoroutinesHaveAnUnknownPast() throws Exception {
    assumeTrue(System.getProperty("framework") == null);
    try (FakeMonitor monitor = new FakeMonitor(FakeMonitor.NAMED, FakeMonitor.Manner.KEEPS)) {
      List<String> options = List.of(App.agent(monitor, "effects"), "-XX:ActiveProcessorCount=4");
      App.Result result = App.run(options, "ReleaseApp", "cats", "zio", "reactor", "coroutines");
      assertThat(result.errors()).doesNotContain("causeline", "Exception");
      assertThat(monitor.records().losses()).isEmpty();
      checkAll(monitor.records(), result);
    }
  }

  @Test
  void aJoinThatIsNotFollowedHasAnUnknownPastAndAPlainPipelineHasNone() throws Exception {
    assumeTrue(System.getProperty("framework") == null);
    try (FakeMonitor monitor = new FakeMonitor(FakeMonitor.NAMED, FakeMonitor.Manner.KEEPS)) {
      App.Result result = App.run(List.of(App.agent(monitor, "joins")), "ReleaseApp", "joins");
      assertThat(result.errors()).doesNotContain("causeline", "Exception");
      assertThat(monitor.records().losses()).isEmpty();
      checkAll(monitor.records(), result);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"main", "actor", "lastThread"})
  void whatRunsAtAShutdownComesAfterWhoeverAddedItAndEndedTheJvm(String ender) throws Exception {
    try (FakeMonitor monitor = new FakeMonitor(FakeMonitor.NAMED, FakeMonitor.Manner.KEEPS)) {
      App.Result result = App.run(List.of(App.agent(monitor, "shutdown")), "ShutdownApp", ender);
      assertThat(monitor.records().losses()).isEmpty();
      assertThat(monitor.records().withUnknownPast()).isEmpty();
      index(monitor.records());
      assertThat(result.output())
          .filteredOn(line -> line.startsWith("CLAIM\t"))
          .hasSize(9)
          .allSatisfy(line -> check(line.split("\t")));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "waiting", "cancelled", "discarded"})
  void aTaskThatReachesAPoolUnseenIsNoRoot(String rootsTask) throws Exception {
    assertNoRoot(rootsTask);
  }

  @Test
  void norIsOneWithTheHashOfARootsTask() throws Exception {
    assertNoRoot("waiting", "-XX:+UnlockExperimentalVMOptions", "-XX:hashCode=2");
  }

  private static void assertNoRoot(String rootsTask, String... jvmOptions) throws Exception {
    List<CapturePlan.Capture> captures = new ArrayList<>(FakeMonitor.NAMED.captures());
    captures.add(new CapturePlan.Capture(EventKind.SEND, "Doer", "Note", List.of("id")));
    var plan = new CapturePlan(1, List.of("id"), List.of(), List.of(), List.of(), captures);
    try (FakeMonitor monitor = new FakeMonitor(plan, FakeMonitor.Manner.KEEPS)) {
      List<String> options = new ArrayList<>(List.of(jvmOptions));
      options.add(App.agent(monitor, "unseen"));
      App.run(options, "UnseenTaskApp", rootsTask);
      assertThat(monitor.records().withUnknownPast()).hasSize(1);
      assertThat(monitor.records().of(RecordKind.ROOT))
          .map(Records::idOf)
          .noneMatch(id -> id.contains("mark"));
      assertThat(monitor.records().of(RecordKind.SEND))
          .filteredOn(send -> Records.idOf(send).contains("mark"))
          .singleElement()
          .matches(send -> send.role().mayActForAnother() && send.role().kinds().contains("Doer"));
    }
  }

  @Test
  void theRunsOfATaskThatARootAndAStepHaveQueuedAreNeitherOnes() throws Exception {
    try (FakeMonitor monitor = new FakeMonitor(FakeMonitor.NAMED, FakeMonitor.Manner.KEEPS)) {
      App.Result result = App.run(List.of(App.agent(monitor, "shared")), "SharedTaskApp");
      Records records = monitor.records();
      Map<Long, Entry> all = new HashMap<>();
      records.all().forEach(entry -> all.put(entry.id(), entry));
      assertThat(records.all())
          .filteredOn(entry -> entry.kind() != RecordKind.STEP && hasUnknownCause(entry, all))
          .map(Records::idOf)
          .contains(result.value("first"), result.value("second"), result.value("tie"))
          .doesNotContain(result.value("third"));
      assertThat(records.all())
          .as("the tasks of an unknown library's executor")
          .filteredOn(OrderIT::isSend)
          .filteredOn(
              send ->
                  Records.idOf(send).equals(result.value("wokenByStep"))
                      || Records.idOf(send).equals(result.value("wokenByRoot")))
          .hasSize(2)
          .allMatch(send -> Stamp.isUnknown(requireNonNull(all.get(send.previous())).cause()));
      assertThat(records.of(RecordKind.STEP))
          .as("the receive of a step's log line")
          .filteredOn(step -> step.actorId().equals("alerter"))
          .singleElement()
          .matches(step -> Stamp.isUnknown(step.cause()));
    }
  }

  @Test
  void aTaskThatIsTakenOutOfItsQueueLosesItsGiverAndNoOtherDoes() throws Exception {
    try (FakeMonitor monitor = new FakeMonitor(FakeMonitor.NAMED, FakeMonitor.Manner.KEEPS)) {
      App.Result result = App.run(List.of(App.agent(monitor, "discards")), "DiscardsApp");
      Records records = monitor.records();
      records.all().forEach(entry -> byId.put(entry.id(), entry));
      Map<String, String> pasts = new HashMap<>();
      for (Entry send : records.all().stream().filter(OrderIT::isSend).toList()) {
        String known = send.kind() == RecordKind.ROOT ? "root" : "step";
        pasts.put(Records.idOf(send), hasUnknownCause(send, byId) ? "unknown" : known);
      }

      assertThat(records.losses()).isEmpty();
      assertThat(result.value("copies")).as("copies of a queue that is drained").isEqualTo("0");
      assertThat(result.output())
          .filteredOn(line -> line.startsWith("RUN\t"))
          .map(line -> line.split("\t"))
          .hasSize(340)
          .filteredOn(run -> !run[2].equals(pasts.get(run[1])))
          .as("the runs that have another past")
          .isEmpty();
    }
  }

  private static boolean hasUnknownCause(Entry entry, Map<Long, Entry> all) {
    Entry cause = all.get(entry.cause());
    return Stamp.isUnknown(entry.cause()) || (cause != null && hasUnknownCause(cause, all));
  }

  private void check(String[] claim) {
    if (claim[2].equals("has at most")) {
      assertThat(byId.values().stream().filter(entry -> entry.actorId().equals(claim[4])))
          .as("the records of " + claim[4])
          .hasSizeBetween(1, Integer.parseInt(claim[3]));
      return;
    }
    Entry first = requireNonNull(sends.get(claim[1]), claim[1]);
    if (claim[2].equals("has a sender with at most")) {
      assertThat(byId.values())
          .filteredOn(entry -> entry.actorId().equals(first.actorId()))
          .hasSizeLessThanOrEqualTo(Integer.parseInt(claim[3]));
      return;
    }
    String expected = claim[2] + " " + claim[3];
    String found =
        switch (claim[2]) {
          case "is sent by" -> "is sent by " + first.actorId();
          case "has a known past:" -> "has a known past: " + hasKnownPast(first);
          case "may be before", "cannot be before" ->
              (mayBeBefore(first, requireNonNull(sends.get(claim[3]))) ? "may" : "cannot")
                  + (" be before " + claim[3]);
          case "has a sender that is" -> "has a sender that is " + first.role().nature();
          case "is received after" ->
              isBefore(requireNonNull(sends.get(claim[3])), receiveOf(claim[1]))
                  ? expected
                  : "is received earlier";
          case "is directly before" ->
              isBefore(
                      first,
                      requireNonNull(sends.get(claim[3])),
                      at -> !at.message().equals("Note"))
                  ? expected
                  : "needs another note";
          case "is received before" ->
              isBefore(receiveOf(claim[1]), requireNonNull(sends.get(claim[3])))
                  ? expected
                  : "is received elsewhere";
          case "is handled" ->
              "is handled "
                  + byId.values().stream()
                      .filter(
                          it -> it.kind() == RecordKind.STEP && Records.idOf(it).equals(claim[1]))
                      .count()
                  + " times";
          case "is sent" -> "is sent " + count(claim[1], true) + " times";
          case "is received" -> "is received " + count(claim[1], false) + " times";
          default ->
              relation(first, claim[2], requireNonNull(sends.get(claim[3]))) + " " + claim[3];
        };
    assertThat(claim[1] + " " + found)
        .as(() -> sends.containsKey(claim[3]) ? pathBetween(first, sends.get(claim[3])) : "")
        .isEqualTo(claim[1] + " " + expected);
  }

  /** One line for each record of a path, from its end. It is empty if there is none. */
  private String pathBetween(Entry first, @Nullable Entry last) {
    if (last == null || !isBefore(first, last)) {
      return "";
    }
    Entry cause = byId.get(last.cause());
    Entry earlier = cause != null && isBefore(first, cause) ? cause : byId.get(last.previous());
    return "%n%s %s by %s".formatted(last.kind(), last.message(), last.actorId())
        + pathBetween(first, earlier);
  }

  private boolean mayBeBefore(Entry first, Entry second) {
    return isBefore(first, second) || unknownPastsDate(second) >= first.clock();
  }

  private boolean hasKnownPast(Entry last) {
    return unknownPastsDate(last) < 0;
  }

  /** The latest, or -1 if it has none. One with no date reaches up to the record that names it. */
  private long unknownPastsDate(Entry last) {
    long latest = -1;
    Set<Long> seen = new HashSet<>();
    ArrayDeque<Entry> next = new ArrayDeque<>(List.of(last));
    while (!next.isEmpty()) {
      Entry at = next.pop();
      for (long id : List.of(at.previous(), at.cause())) {
        if (id != Stamp.NONE && !Stamp.isRecord(id)) {
          latest = Math.max(latest, Stamp.isDated(id) ? Stamp.dateOf(id) : at.clock());
        } else if (byId.containsKey(id) && seen.add(id)) {
          next.add(byId.get(id));
        }
      }
    }
    return latest;
  }

  private Entry receiveOf(String note) {
    return byId.values().stream()
        .filter(entry -> !isSend(entry) && Records.idOf(entry).equals(note))
        .findFirst()
        .orElseThrow();
  }

  private long count(String note, boolean ofSends) {
    return byId.values().stream()
        .filter(entry -> isSend(entry) == ofSends && Records.idOf(entry).equals(note))
        .count();
  }

  private String relation(Entry first, String claimed, Entry second) {
    String found = isBefore(first, second) ? causes(first, second) : "is not before";
    boolean holds =
        switch (claimed) {
          case "is before" -> !found.equals("is not before");
          case "does not cause" -> !found.equals("causes") && !found.equals("may cause");
          case "causes or may cause" -> found.equals("causes") || found.equals("may cause");
          case "is not known to cause" -> !found.equals("causes");
          default -> false;
        };
    return holds ? claimed : found;
  }

  private boolean isBefore(Entry first, Entry second) {
    return isBefore(first, second, any -> true);
  }

  private boolean isBefore(Entry first, Entry second, Predicate<Entry> passes) {
    Set<Long> seen = new HashSet<>();
    ArrayDeque<Long> next = new ArrayDeque<>(List.of(second.id()));
    while (!next.isEmpty()) {
      Entry at = byId.get(next.pop());
      if (at != null
          && at.id() >= first.id()
          && seen.add(at.id())
          && (at.id() == second.id() || passes.test(at))) {
        next.addAll(List.of(at.previous(), at.cause()));
        next.addAll(FreedNames.foundBy(at, byId.values()));
      }
    }
    return seen.contains(first.id());
  }

  /** A send causes only its own receive, and what else follows it passes through to its cause. */
  private String causes(Entry first, Entry second) {
    String answer = "precedes";
    Set<Long> seen = new HashSet<>();
    ArrayDeque<Long> next = new ArrayDeque<>(List.of(second.id()));
    while (!next.isEmpty()) {
      // An id is negated where an element's record names it.
      long id = next.pop();
      Entry at = byId.get(Math.abs(id));
      if (at == null || !seen.add(id)) {
        continue;
      }
      boolean ofStream = at.role().nature() == Role.Nature.OPAQUE;
      boolean begins = at.kind() == RecordKind.STEP || at.kind() == RecordKind.START;
      if (ofStream && begins && id > 0) {
        answer = "may cause";
        continue;
      } else if (at.id() < first.id()) {
        continue;
      } else if (at.kind() == RecordKind.OVERRUN) {
        answer = "may cause";
        continue;
      }
      if (at.kind() != RecordKind.WAIT) {
        if (at.cause() == first.id() && at.causeIndex() == 0) {
          return "causes";
        }
        boolean ofElement = Positions.markOf(at) == Mark.ELEMENT && at.causeIndex() == Stamp.OWN;
        next.add(ofElement ? -at.cause() : at.cause());
      }
      if (at.kind() == RecordKind.JOIN || at.kind() == RecordKind.WAIT) {
        next.add(at.previous());
      }
    }
    return answer;
  }

  private static boolean isSend(Entry entry) {
    return entry.kind() == RecordKind.SEND || entry.kind() == RecordKind.ROOT;
  }
}
