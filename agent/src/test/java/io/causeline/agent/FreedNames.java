package io.causeline.agent;

import io.causeline.recorder.doubles.Transcript.Entry;
import io.causeline.wire.Glob;
import java.util.Collection;
import java.util.List;
import java.util.Objects;

/** Links a name that was found free to the ends that freed it, as the monitors do. */
final class FreedNames {
  private static final Long ABSENT = 0L;

  private FreedNames() {}

  static List<Long> foundBy(Entry finder, Collection<Entry> all) {
    if (!finder.message().equals("(found free)")) {
      return List.of();
    }
    return all.stream()
        .filter(it -> it.message().equals("(name freed)") && fits(it, finder))
        .map(Entry::id)
        .toList();
  }

  private static boolean fits(Entry freed, Entry finder) {
    Object pattern = finder.fields().get("name");
    return freed.id() < finder.id()
        && freed.clock() <= (Long) Objects.requireNonNull(finder.fields().get("until"))
        && agree("path", freed, finder)
        && agree("parent", freed, finder)
        && agree("uid", freed, finder)
        && (pattern == null
            || Glob.selects(pattern.toString(), String.valueOf(freed.fields().get("name"))));
  }

  private static boolean agree(String field, Entry freed, Entry finder) {
    Object sought = finder.fields().get(field);
    return ABSENT.equals(sought) || Objects.equals(sought, freed.fields().get(field));
  }
}
