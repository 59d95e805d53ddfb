package io.causeline.verifier;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.report.Event;
import io.causeline.report.Gap;
import io.causeline.report.Link;
import io.causeline.report.Report;
import java.time.Instant;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CompactorTest {
  private final Compactor compactor = new Compactor();

  @Test
  void versionsOfAReportShareTheirChain() {
    Report first = compactor.compact(report());
    Report second = compactor.compact(report());

    assertThat(second).isEqualTo(report());
    assertThat(second.events().get(0)).isSameAs(first.events().get(0));
    assertThat(second.links().get(0)).isSameAs(first.links().get(0));
  }

  @Test
  void versionsOfAGapShareTheirKeysAndDropTheirSuspects() {
    Gap first = compactor.compact(gap());
    Gap second = compactor.compact(gap());

    assertThat(second).isEqualTo(gap().withSuspects(List.of()));
    assertThat(second.keys())
        .usingElementComparator((one, other) -> one == other ? 0 : 1)
        .isEqualTo(first.keys());
  }

  @Test
  void aStandingGapKeepsTheSuspectsThatHaveChains() {
    Report bare = report().withChain(false, List.of(), List.of(), List.of());

    assertThat(compactor.compactWithSuspects(gap().withSuspects(List.of(report(), bare))))
        .isEqualTo(gap());
  }

  @Test
  void aGapForAllKeysStaysSo() {
    assertThat(compactor.compact(gap().withKeys(null)).keys()).isNull();
  }

  private static Gap gap() {
    List<Map<String, Object>> keys =
        List.of(new HashMap<>(Map.of("s", 1L, "t", "T-2")), Collections.singletonMap("s", null));
    return new Gap(
        "g", List.of("rule"), Instant.EPOCH, null, "why", null, keys, null, List.of(report()));
  }

  private static Report report() {
    var event =
        new Event(
            "e",
            Event.Kind.SEND,
            "node",
            null,
            null,
            null,
            null,
            false,
            "Work",
            Map.of("s", 1L),
            Instant.EPOCH);
    return new Report(
        "r",
        "rule",
        1,
        "clause",
        "summary",
        Map.of("s", 1L),
        "e",
        List.of("m"),
        "missing",
        true,
        "history",
        Instant.EPOCH,
        Instant.MAX,
        List.of(event),
        List.of(new Link("e", "m", Link.Kind.MESSAGE)));
  }
}
