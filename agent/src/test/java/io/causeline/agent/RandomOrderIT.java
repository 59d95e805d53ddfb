package io.causeline.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.recorder.doubles.Transcript.Entry;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.EventKind;
import io.causeline.wire.LossCause;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Stamp;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs random programs of futures, asks, pipes, tasks, threads, waits, slow steps, stashes that may
 * be full, and fatal errors, and compares the recorded past of each send and failure with the one
 * that the program has worked out for itself.
 *
 * <p>The system properties {@code programs} and {@code programs.from} choose the seeds, and {@code
 * programs.without} names the moves to leave out. A seed fixes the moves, but not their timing.
 */
class RandomOrderIT {
  private static final int PROGRAMS = Integer.getInteger("programs", 300);
  private static final int FIRST = Integer.getInteger("programs.from", 0);
  private static final String WITHOUT = System.getProperty("programs.without", "");
  private static final int PROGRAMS_PER_JVM = 1000;
  private static final int FAILURES_SHOWN = Integer.getInteger("programs.shown", 3);

  private static final CapturePlan PLAN =
      new CapturePlan(
          1,
          List.of("id"),
          List.of(),
          List.of(),
          List.of(new CapturePlan.Kind("Named", CapturePlan.By.NAME, "*-named")),
          List.of(
              new CapturePlan.Capture(EventKind.SEND, null, "Note", List.of("id")),
              new CapturePlan.Capture(EventKind.RECEIVE, "Named", "Note", List.of("id"))));

  /** The notes that the records lead back to, and whether they also lead to something unknown. */
  private record Found(Set<String> notes, boolean unknown, boolean overrun) {
    static final Found NOTHING = new Found(Set.of(), false, false);

    Found and(Found other) {
      // Most records add no note, and share their set.
      Set<String> all = notes.size() < other.notes.size() ? other.notes : notes;
      if (!all.containsAll(notes) || !all.containsAll(other.notes)) {
        all =
            Stream.concat(notes.stream(), other.notes.stream())
                .collect(Collectors.toUnmodifiableSet());
      }
      return new Found(all, unknown || other.unknown, overrun || other.overrun);
    }
  }

  private record Failure(String seed, List<String> faults, List<String> listing) {
    @Override
    public String toString() {
      return "seed %s%n%s%n%s%n"
          .formatted(seed, String.join("\n", faults), String.join("\n", listing).indent(2));
    }
  }

  @Test
  void everySendHasThePastThatItsProgramWorkedOut() throws Exception {
    List<Failure> failures = shortestFirst(App.AGENT);
    assertThat(failures.stream().limit(FAILURES_SHOWN).toList())
        .as("the shortest of %d programs that failed", failures.size())
        .isEmpty();
  }

  /** The hooks that note who has completed a future. All but the first two run in the matrix. */
  static Stream<String> completionHooks() {
    return Stream.of(
            "StageHooks$FireFromTwo",
            "TaskHooks$SetResult",
            "TaskHooks$FinishForked",
            "StageHooks$CompleteStage",
            "StageHooks$RunAsync",
            "StageHooks$FireCallback",
            "StageHooks$FireFromOne",
            "StageHooks$AfterSome",
            "StageHooks$AfterAny",
            "StageHooks$Copied",
            "ScalaFutureHooks$Complete")
        .limit(Boolean.getBoolean("full") ? Long.MAX_VALUE : 2);
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("completionHooks")
  void withoutOneHookAPastMayOnlyBecomeUnknown(String hook, @TempDir Path folder) throws Exception {
    List<Failure> failures = shortestFirst(AgentWithoutHook.make(hook, folder));
    assertThat(failures.stream().limit(FAILURES_SHOWN).toList())
        .as("the shortest of %d programs that failed without %s", failures.size(), hook)
        .isEmpty();
  }

  private static List<Failure> shortestFirst(Path agent) throws Exception {
    List<Failure> failures = new ArrayList<>();
    for (int done = 0; done < PROGRAMS; done += PROGRAMS_PER_JVM) {
      failures.addAll(run(agent, FIRST + done, Math.min(PROGRAMS_PER_JVM, PROGRAMS - done)));
    }
    failures.sort(Comparator.comparing(failure -> failure.listing().size()));
    return failures;
  }

  private static List<Failure> run(Path agent, int first, int count) throws Exception {
    boolean isWhole = agent.equals(App.AGENT);
    try (FakeMonitor monitor = new FakeMonitor(PLAN, FakeMonitor.Manner.KEEPS)) {
      String[] arguments = (first + "," + count + "," + WITHOUT).split(",");
      App.Result result =
          App.run(List.of(App.agent(agent, monitor.address(), "random")), "RandomApp", arguments);
      Records records = monitor.records();
      if (!isWhole && result.errors().contains("this node is unchecked")) {
        assertThat(records.losses()).as("the loss of a node whose probe has failed").isNotEmpty();
        return List.of();
      }
      assertThat(result.errors()).doesNotContain("causeline");
      // With a hook missing, the probe has unknown pasts to record, perhaps before the rules come.
      assertThat(records.losses())
          .allMatch(loss -> !isWhole && loss.equals(LossCause.RAN_UNHEARD.text()));
      Map<String, List<String[]>> bySeed =
          result.output().stream()
              .filter(line -> line.matches("(PAST|STEPS|LINE)\t.*"))
              .map(line -> line.split("\t", -1))
              .collect(Collectors.groupingBy(line -> line[1]));
      assertThat(bySeed).hasSize(count);
      Pasts pasts = new Pasts(records, !isWhole);
      return bySeed.entrySet().stream()
          .map(
              program ->
                  new Failure(
                      program.getKey(),
                      Stream.concat(
                              only("PAST", program.getValue()).flatMap(pasts::faults),
                              only("STEPS", program.getValue()).flatMap(pasts::wrongSteps))
                          .toList(),
                      only("LINE", program.getValue()).map(line -> line[2]).toList()))
          .filter(failure -> !failure.faults().isEmpty())
          .toList();
    }
  }

  private static Stream<String[]> only(String kind, List<String[]> lines) {
    return lines.stream().filter(line -> line[0].equals(kind));
  }

  /** The recorded past of every record. A record's id is above those of the records it names. */
  private static final class Pasts {
    private final Map<String, Long> sends = new HashMap<>();
    private final Map<String, Integer> steps = new HashMap<>();
    private final List<Entry> freedNames = new ArrayList<>();
    private final Map<Long, Found> own = new HashMap<>();
    private final Map<Long, Found> before = new HashMap<>();
    private final Map<Long, Found> causes = new HashMap<>();
    private final boolean anyMayBeUnknown;

    Pasts(Records records, boolean anyMayBeUnknown) {
      this.anyMayBeUnknown = anyMayBeUnknown;
      records.all().stream()
          .filter(entry -> !entry.actorId().equals("sink"))
          .sorted(Comparator.comparing(Entry::id))
          .forEach(this::add);
    }

    private void add(Entry entry) {
      RecordKind kind = entry.kind();
      boolean isSend = kind == RecordKind.SEND || kind == RecordKind.ROOT;
      // The agent's probe has notes too, which are recorded once it has read an unknown past.
      isSend &= !anyMayBeUnknown || entry.fields().get("id") != null;
      // A reply that a callback has seen is sent again if it is then piped on.
      if (isSend
          && entry.message().equals("Note")
          && sends.putIfAbsent(Records.idOf(entry), entry.id()) == null) {
        own.put(entry.id(), new Found(Set.of(Records.idOf(entry)), false, false));
      }
      if (kind == RecordKind.FAIL) {
        sends.put(entry.actorId(), entry.id());
      } else if (kind == RecordKind.STEP) {
        steps.merge(Records.idOf(entry), 1, Integer::sum);
      } else if (kind == RecordKind.DEAD_LETTER) {
        sends.put("lost " + Records.idOf(entry), entry.id());
      } else if (entry.message().equals("(name freed)")) {
        freedNames.add(entry);
      }
      before.put(
          entry.id(),
          FreedNames.foundBy(entry, freedNames).stream()
              .map(this::upTo)
              .reduce(upTo(entry.previous()).and(upTo(entry.cause())), Found::and));

      Found found = Found.NOTHING;
      if (kind == RecordKind.OVERRUN) {
        found = new Found(Set.of(), false, true);
      } else if (kind != RecordKind.WAIT) {
        // With an index, the cause is a send that has no record, and only follows the one named.
        Found send = entry.causeIndex() == 0 ? own.get(entry.cause()) : null;
        found = of(causes, entry.cause()).and(send == null ? Found.NOTHING : send);
      }
      boolean goesOn = kind == RecordKind.JOIN || kind == RecordKind.WAIT;
      causes.put(entry.id(), goesOn ? found.and(of(causes, entry.previous())) : found);
    }

    private Found upTo(long id) {
      return of(before, id).and(own.getOrDefault(id, Found.NOTHING));
    }

    private static Found of(Map<Long, Found> pasts, long id) {
      return id == Stamp.NONE
          ? Found.NOTHING
          : pasts.getOrDefault(id, new Found(Set.of(), true, false));
    }

    /** A claim has the note, and in how many steps it is received. */
    Stream<String> wrongSteps(String[] claim) {
      int found = steps.getOrDefault(claim[2], 0);
      return found == Integer.parseInt(claim[3])
          ? Stream.of()
          : Stream.of(claim[2] + " must not be received in " + found + " steps");
    }

    /** A claim has the note, whether it follows a race, and the bounds of its past and causes. */
    Stream<String> faults(String[] claim) {
      Long send = sends.get(claim[2]);
      if (send == null) {
        return Stream.of(claim[2] + " has no record");
      }
      boolean raced = anyMayBeUnknown || Boolean.parseBoolean(claim[3]);
      return Stream.concat(
              faults("come after", of(before, send), claim[4], claim[5], raced),
              faults("be caused by", of(causes, send), claim[6], claim[7], raced))
          .map(fault -> claim[2] + " " + fault);
    }

    private static Stream<String> faults(
        String relation, Found found, String must, String may, boolean raced) {
      Set<String> missing = notes(must);
      missing.removeAll(found.notes());
      Set<String> guessed = new TreeSet<>(found.notes());
      guessed.removeAll(notes(may));
      List<String> faults = new ArrayList<>();
      if (!guessed.isEmpty()) {
        faults.add("must not " + relation + " " + guessed);
      }
      if (found.unknown() && !raced) {
        faults.add("must not " + relation + " anything unknown");
      } else if (!missing.isEmpty() && !found.unknown() && !found.overrun()) {
        faults.add("must " + relation + " " + missing);
      }
      return faults.stream();
    }

    private static Set<String> notes(String list) {
      return new TreeSet<>(list.isEmpty() ? List.of() : List.of(list.split(",")));
    }
  }
}
