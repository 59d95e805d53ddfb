package io.causeline.engine.suggest;

import io.causeline.report.study.Suggested;
import io.causeline.wire.Sighting;
import io.causeline.wire.TypeNames;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Finds the fields of the catalog that could tie a flow's messages together. */
final class LikelyKeys {
  private static final int SHOWN_MOST = 10;
  private static final Set<String> TYPES_OF_IDS =
      Set.of("string", "long", "int", "integer", "uuid", "bigint", "biginteger");

  private LikelyKeys() {}

  /** Those that the most messages share come first. */
  static List<Suggested.LikelyKey> in(List<Sighting> catalog, List<String> shown) {
    Map<String, List<Sighting>> byField = new TreeMap<>();
    for (Sighting seen : catalog) {
      seen.fields().stream()
          .filter(
              it ->
                  !TypeNames.isFrameworks(seen.type())
                      && TYPES_OF_IDS.contains(it.type().toLowerCase(Locale.ROOT)))
          .forEach(it -> byField.computeIfAbsent(it.path(), unused -> new ArrayList<>()).add(seen));
    }
    return byField.entrySet().stream()
        .map(
            it ->
                new Suggested.LikelyKey(
                    it.getKey(),
                    (int) it.getValue().stream().map(Sighting::type).distinct().count(),
                    (int)
                        it.getValue().stream()
                            .map(Sighting::kind)
                            .filter(kind -> !kind.isEmpty())
                            .distinct()
                            .count(),
                    shown.contains(it.getKey())))
        .filter(it -> it.messages() > 1)
        .sorted(Comparator.comparingInt(it -> -it.messages()))
        .limit(SHOWN_MOST)
        .toList();
  }
}
