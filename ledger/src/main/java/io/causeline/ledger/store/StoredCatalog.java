package io.causeline.ledger.store;

import io.causeline.ledger.Codec;
import io.causeline.ledger.disk.Database;
import io.causeline.ledger.layout.Layout;
import io.causeline.wire.Sighting;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The names that agents have seen. A class whose fields have changed is there in each version. */
final class StoredCatalog {
  private StoredCatalog() {}

  static void add(List<Sighting> sightings, Head head, Database.Writing writing) {
    for (Sighting sighting : sightings) {
      head.agentNotes = head.agentNotes.with(sighting);
      if (sighting.tellsOfRefusedMethod() || sighting.tellsOfFoundName()) {
        continue;
      }
      String key = Layout.CATALOG + Codec.digest(sighting.encode());
      Sighting known = writing.get(key, Sighting.class);
      // One that lists no service is from before they were listed, and may be of any.
      if (known != null
          && !known.services().isEmpty()
          && !known.services().containsAll(sighting.services())) {
        writing.put(key, known.alsoIn(sighting.services()));
      } else if (known == null && head.sightings < Sighting.COUNT_MAX) {
        head.sightings++;
        writing.put(key, sighting);
      }
    }
  }

  static List<Sighting> read(Database.Reading reading) {
    List<Sighting> all = new ArrayList<>();
    reading.ascend(Layout.CATALOG, "", (key, json) -> all.add(Codec.read(json, Sighting.class)));
    all.sort(
        Comparator.comparing(Sighting::kind)
            .thenComparing(Sighting::event)
            .thenComparing(Sighting::type));
    return all;
  }
}
