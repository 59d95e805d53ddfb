package io.causeline.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.ledger.store.Head;
import io.causeline.report.Json;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DeletionsTest {
  @Test
  void aDeletionInAnEarlierFormatCountsForEveryRule() throws IOException {
    Head head = Json.MAPPER.readValue("{\"deletedThrough\": 5}", Head.class);
    head.deleted(List.of("a", "b"), 9, false, 1, new View.Missed(0, 1), cursor -> true);
    head.deleted(List.of("a"), 7, true, 2, new View.Missed(1, 0), cursor -> true);
    Head stored = Json.MAPPER.readValue(Json.MAPPER.writeValueAsString(head), Head.class);

    assertThat(List.of("a", "b", "c"))
        .map(stored.storage(Set.of()).deletions()::through)
        .containsExactly(9L, 9L, 5L);
  }

  @Test
  void tooManyNamesAreForgottenButNotTheirTime() {
    List<String> names = IntStream.range(0, 2000).mapToObj(at -> "r" + at).toList();

    assertThat(Deletions.ofUnknownRules(0).plus(names, 9, true))
        .isEqualTo(Deletions.ofUnknownRules(9));
  }
}
