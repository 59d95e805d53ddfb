package io.causeline.agent;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.recorder.doubles.Transcript.Entry;
import io.causeline.wire.Mark;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Transport;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/** Checks what an application says of its calls and its streams' sources against the records. */
class CallsIT {
  @TempDir Path folder;

  private final Map<Long, Entry> byId = new HashMap<>();
  private final Map<String, Entry> sends = new HashMap<>();
  private final Map<Long, Long> answeredAt = new HashMap<>();
  private List<Entry> exits = List.of();

  @TestFactory
  Stream<DynamicTest> byDefault() throws Exception {
    return claims(false);
  }

  @TestFactory
  Stream<DynamicTest> withListedHosts() throws Exception {
    return claims(true);
  }

  private Stream<DynamicTest> claims(boolean linked) throws Exception {
    Path key = Files.writeString(folder.resolve("hash.key"), "a key of sixteen bytes or more");
    String options = ",hash-key=" + key + (linked ? ",link-hosts=127.0.0.1" : "");
    try (FakeMonitor monitor = new FakeMonitor(FakeMonitor.NAMED, FakeMonitor.Manner.KEEPS)) {
      App.Result result =
          App.run(List.of(App.agent(monitor, "calls") + options, "-Dlinked=" + linked), "CallsApp");
      Records records = monitor.records();
      assertThat(result.errors()).doesNotContain("causeline");
      assertThat(records.losses()).isEmpty();
      assertThat(records.withUnknownPast()).isEmpty();
      index(records);
      assertThat(records.all().stream().map(entry -> entry.fields().get("place")).distinct())
          .isSubsetOf(null, "127.0.0.1", "localhost");
      Map<String, List<String[]>> byScenario =
          result.output().stream()
              .filter(line -> line.startsWith("CLAIM\t"))
              .map(line -> line.split("\t"))
              .collect(
                  Collectors.groupingBy(
                      claim -> claim[1].split("/")[0], LinkedHashMap::new, Collectors.toList()));
      assertThat(byScenario).isNotEmpty();
      if (System.getProperty("skip") == null) {
        assertThat(records.all())
            .as("the later parts of responses that a pool's stream has read")
            .filteredOn(it -> markOf(it) == Mark.READ && number(it, "offset") != 0)
            .anyMatch(it -> number(it, "offset") < number(it, "requestClock"));
        assertThat(byScenario)
            .containsKeys(
                "jdk2-calls-http2",
                "grpc-streams-later-direct",
                linked ? "jdk-forged" : "source-hub");
      }
      return byScenario.entrySet().stream()
          .map(
              claims ->
                  DynamicTest.dynamicTest(
                      claims.getKey(), () -> claims.getValue().forEach(this::check)));
    }
  }

  void checkAll(Records records, App.Result result) {
    index(records);
    assertThat(result.output())
        .filteredOn(line -> line.startsWith("CLAIM\t"))
        .isNotEmpty()
        .allSatisfy(line -> check(line.split("\t")));
  }

  private void index(Records records) {
    for (Entry entry : records.all()) {
      byId.put(entry.id(), entry);
      if (entry.kind() == RecordKind.SEND || entry.kind() == RecordKind.ROOT) {
        sends.put(Records.idOf(entry), entry);
      } else if (markOf(entry) == Mark.ANSWERED) {
        answeredAt.put(entry.cause(), entry.clock());
      }
    }
    exits = records.all().stream().filter(entry -> markOf(entry) == Mark.WRITE).toList();
  }

  private void check(String[] claim) {
    Entry first = requireNonNull(sends.get(claim[1]), claim[1]);
    String found;
    if (claim[2].equals("has an outside source:")) {
      boolean outside = pastOf(first, false).stream().anyMatch(it -> markOf(it) == Mark.OUTSIDE);
      found = claim[2] + " " + outside;
    } else if (claim[2].equals("follows only direct calls:")) {
      found =
          claim[2]
              + " "
              + pastOf(first, false).stream().filter(CallsIT::isRead).allMatch(this::isDirect);
    } else if (claim[2].equals("is a cause of")) {
      found =
          (causes(first, requireNonNull(sends.get(claim[3]))) ? claim[2] : "is no cause of")
              + " "
              + claim[3];
    } else {
      found = relation(first, requireNonNull(sends.get(claim[3]))) + " " + claim[3];
    }
    assertThat(claim[1] + " " + found).isEqualTo(claim[1] + " " + claim[2] + " " + claim[3]);
  }

  private String relation(Entry first, Entry second) {
    if (pastOf(second, false).contains(first)) {
      return "is before";
    }
    return pastOf(second, true).contains(first) ? "crosses to" : "is apart from";
  }

  /** Whether the step that sent the first causes the second. */
  private boolean causes(Entry first, @Nullable Entry second) {
    if (second == null) {
      return false;
    }
    boolean waits = second.kind() == RecordKind.WAIT;
    return second.id() == first.cause()
        || (!waits && causes(first, byId.get(second.cause())))
        || ((waits || second.kind() == RecordKind.JOIN)
            && causes(first, byId.get(second.previous())));
  }

  /** With {@code crossing}, each entrance counts as being after every exit that fits it. */
  private Collection<Entry> pastOf(Entry last, boolean crossing) {
    Map<Long, Entry> past = new HashMap<>();
    ArrayDeque<Long> next = new ArrayDeque<>(List.of(last.id()));
    while (!next.isEmpty()) {
      Entry at = byId.get(next.pop());
      if (at != null && past.put(at.id(), at) == null) {
        next.addAll(List.of(at.previous(), at.cause()));
        if (crossing && isEntrance(at)) {
          exits.stream().filter(exit -> fits(exit, at)).forEach(exit -> next.add(exit.id()));
        }
      }
    }
    return past.values();
  }

  /** A read that a header has linked is none. */
  private static boolean isEntrance(Entry entry) {
    return isRead(entry) && entry.cause() == 0;
  }

  private static boolean isRead(Entry entry) {
    return markOf(entry) == Mark.READ || markOf(entry) == Mark.READ_UNTRACED;
  }

  private boolean isDirect(Entry read) {
    Entry stamped = byId.get(number(read, "producer"));
    return stamped != null
        && number(read, "proof") != 0
        && number(read, "proof") == number(stamped, "proof");
  }

  private boolean fits(Entry exit, Entry entrance) {
    Transport written = Transport.values()[(int) number(exit, "transport")];
    return written.mayArriveAs(Transport.values()[(int) number(entrance, "transport")])
        && exit.clock() <= entrance.clock()
        && entrance.clock() <= answeredAt.getOrDefault(exit.id(), Long.MAX_VALUE)
        && number(exit, "requestClock") >= number(entrance, "requestClock");
  }

  private static long number(Entry entry, String field) {
    return ((Number) requireNonNull(entry.fields().get(field))).longValue();
  }

  private static Mark markOf(Entry entry) {
    return entry.shape() == null ? Mark.NONE : entry.shape().mark();
  }
}
