package io.causeline.engine.story;

import io.causeline.engine.plan.Plan;
import io.causeline.engine.protocol.Scan;
import io.causeline.engine.protocol.Vertex;
import io.causeline.report.StoryQuery;
import io.causeline.rules.classes.Spelling;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.Elements;
import io.causeline.wire.TraceFields;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Says why a story may lack what its reader expects. */
final class StoryCaveats {
  private static final int NAMED_MOST = 20;

  private final StoryQuery query;
  private final CapturePlan captured;
  private final Set<String> fields;

  StoryCaveats(StoryQuery query, CapturePlan captured) {
    this.query = query;
    this.captured = captured;
    fields = new TreeSet<>(captured.shown());
    captured.captures().forEach(capture -> fields.addAll(capture.fields()));
  }

  List<String> onNoMatch() {
    List<String> notes = new ArrayList<>();
    String field = query.field();
    if (field != null && !fields.contains(field)) {
      notes.add(
          "No rule and no `show` names the field `%s`, so it is not recorded%s"
              .formatted(
                  field,
                  Spelling.hint(field, fields).isEmpty() ? "." : Spelling.hint(field, fields)));
    } else if (query.key() != null) {
      notes.add(
          fields.isEmpty()
              ? "No rule and no `show` names a field, so none is recorded."
              : "Only the fields that a rule or a `show` names are recorded: "
                  + listed(fields)
                  + ".");
    }
    noteHashed(notes);
    return notes;
  }

  private void noteHashed(List<String> notes) {
    List<String> hashed = hashed();
    if (!hashed.isEmpty()) {
      notes.add(
          "The monitors have only keyed hashes of "
              + listed(hashed)
              + ". Give the hash, which `causeline trace --hash-key FILE` works out.");
    }
  }

  /** The fields and ids that the query may mean, and that are known only by their hashes. */
  List<String> hashed() {
    String actor = query.actor();
    String field = query.field();
    if (actor != null ? actor.contains("/#") : String.valueOf(query.key()).startsWith("#")) {
      return List.of();
    }
    return Stream.concat(
            captured.hashedFields().stream()
                .filter(it -> actor == null && (field == null || field.equals(it))),
            captured.hashedKinds().stream()
                .filter(kind -> actor == null ? field == null : actor.startsWith(kind + "/"))
                .map(kind -> "the ids of " + kind))
        .toList();
  }

  List<String> onMatches(List<Vertex> matches, Scan scan, Plan plan, Set<String> formerRules) {
    List<String> notes = new ArrayList<>();
    Set<String> carriers = carriers(matches, scan);
    if (carriers.size() > 1) {
      notes.add(
          "The key was found in several fields: "
              + listed(carriers)
              + ". Name one to leave the others out.");
    }
    carriers.removeAll(captured.shown());
    carriers.removeAll(TraceFields.ALL);
    if (!carriers.isEmpty()) {
      notes.add(
          "With no `show` for "
              + listed(carriers)
              + ", the key is recorded only in the events that a rule names.");
    }
    Set<String> younger = new TreeSet<>();
    plan.checks().stream()
        .filter(check -> check.installed.installedAt() > matches.get(0).clock)
        .forEach(check -> younger.add(check.rule.name()));
    if (!younger.isEmpty()) {
      notes.add(
          "Some events are older than the present form of these rules, and have no verdict of them: "
              + listed(younger)
              + ".");
    }
    if (!formerRules.isEmpty()) {
      notes.add(
          "Rules were switched off, changed or removed, and their clauses that have ended show only reports and suspects: "
              + listed(formerRules)
              + ".");
    }
    noteHashed(notes);
    return notes;
  }

  /** The fields in which the matches carry the value. */
  static Set<String> carriers(Collection<Vertex> matches, Scan scan) {
    Set<String> names = new TreeSet<>();
    for (Vertex match : matches) {
      @Nullable Object[] values = match.values();
      for (int place = 1; place < values.length; place++) {
        if (Elements.isOrHasValue(values[place], scan.value()) && scan.counts(match.type, place)) {
          names.add(match.type.fields().get(place - 1));
        }
      }
    }
    return names;
  }

  private static String listed(Collection<String> names) {
    String rest = names.size() > NAMED_MOST ? " and " + (names.size() - NAMED_MOST) + " more" : "";
    return names.stream().limit(NAMED_MOST).collect(Collectors.joining(", ", "", rest));
  }
}
