package io.causeline.ledger.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.ledger.StoredFindings;
import io.causeline.ledger.layout.Command;
import io.causeline.wire.EventKind;
import io.causeline.wire.Sighting;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CatalogTest {
  @TempDir Path dir;

  @Test
  void anEntryGathersItsServicesUnlessItIsOlderThanTheirList() throws Exception {
    try (var store = new OneStore(dir)) {
      store.apply(new Command.AddToCatalog(List.of(seen("Old"), seen("New", "job"))));
      store.apply(new Command.AddToCatalog(List.of(seen("Old", "shop"), seen("New", "shop"))));

      assertThat(store.query(StoredFindings::catalog))
          .containsExactlyInAnyOrder(seen("Old"), seen("New", "job", "shop"));
    }
  }

  private static Sighting seen(String type, String... services) {
    return new Sighting(
        "Dock", "", EventKind.RECEIVE, type, List.of(), List.of(), List.of(services));
  }
}
