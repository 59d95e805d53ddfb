package io.causeline.report.outline;

import static io.causeline.report.outline.ChainGraph.NONE;

import io.causeline.report.BuiltIns;
import io.causeline.report.Event;
import io.causeline.report.Remark;
import io.causeline.report.Report;
import io.causeline.report.Standing;
import io.causeline.report.Story;
import io.causeline.report.outline.Outline.Part;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The events of a chain that no fold may hide, and what is said of them. */
final class Marks {
  /** Those that are always shown. */
  final BitSet kept = new BitSet();

  /** Those that the verdict is about: the ones with a part, and where their causes part. */
  final BitSet ofVerdict = new BitSet();

  final List<String> why = new ArrayList<>();

  private final ChainGraph chain;
  private final Map<Integer, Set<Part>> parts = new HashMap<>();
  private final Map<Integer, String> notes = new HashMap<>();

  Marks(ChainGraph chain, Report report) {
    this.chain = chain;
    mark(report.trigger(), Part.TRIGGER);
    if (report.missing() != null && report.matches().isEmpty()) {
      why.add("No event that fits the clause was seen.");
    }
    for (String match : report.matches()) {
      mark(match, Part.MATCH);
      Standing standing = chain.placeOf(match) == NONE ? null : chain.get(match).standing();
      if (standing != null) {
        int trigger = chain.placeOf(report.trigger());
        int fork = chain.placeOf(standing.fork());
        boolean isTooSoon = report.missing() != null && report.complete();
        why.add(
            isTooSoon && trigger != NONE && fork != NONE
                ? followed(standing.text(), new Leads(chain).toEarlySend(trigger, fork))
                : standing.text());
        mark(standing.fork(), Part.FORK);
        mark(standing.leaves(), Part.LEAVES);
        set(ofVerdict, standing.parting());
      }
    }
    addRemarks();
    if (report.complete() && chain.events().stream().noneMatch(Event::causesCutShort)) {
      new Leads(chain).retries().forEach(notes::putIfAbsent);
    }
  }

  /** Many events can be cut for one reason, and only the latest of them is sure to be shown. */
  private void addRemarks() {
    Map<String, Integer> latestCuts = new HashMap<>();
    for (int place = 0; place < chain.size(); place++) {
      Event event = chain.get(place);
      for (Remark remark : event.remarks()) {
        switch (remark.kind()) {
          case CUT -> latestCuts.put(remark.text(), place);
          case FURTHEST -> mark(event.id(), Part.FURTHEST);
          case END -> mark(event.id(), Part.END);
          case MEANT_FOR -> kept.set(place);
          case NOTE -> {}
        }
        if (remark.kind() == Remark.Kind.CUT || remark.kind() == Remark.Kind.MEANT_FOR) {
          notes.merge(place, remark.text(), (one, other) -> one + "; " + other);
        } else {
          why.add(followed(remark.text(), leadFrom(place, remark)));
        }
      }
    }
    latestCuts.values().forEach(kept::set);
  }

  private static String followed(String text, Optional<String> lead) {
    return lead.map(it -> text + " " + it).orElse(text);
  }

  private Optional<String> leadFrom(int place, Remark remark) {
    return switch (remark.kind()) {
      case FURTHEST -> new Leads(chain).toFurthest(place);
      case END -> new Leads(chain).toStop(place);
      default -> Optional.empty();
    };
  }

  Marks(ChainGraph chain, Story story) {
    this.chain = chain;
    set(kept, story.focus());
    story.verdicts().forEach(verdict -> set(kept, verdict.trigger()));
    for (String match : story.matches()) {
      if (chain.placeOf(match) != NONE && !BuiltIns.isNameless(chain.get(match))) {
        set(kept, match);
      }
    }
    addRemarks();
  }

  private void mark(@Nullable String id, Part part) {
    if (chain.placeOf(id) != NONE) {
      parts.computeIfAbsent(chain.placeOf(id), none -> EnumSet.noneOf(Part.class)).add(part);
    }
    set(kept, id);
    set(ofVerdict, id);
  }

  private void set(BitSet events, @Nullable String id) {
    if (chain.placeOf(id) != NONE) {
      events.set(chain.placeOf(id));
    }
  }

  Outline.Row rowOf(int place, List<String> folded) {
    Event event = chain.get(place);
    return new Outline.Row(
        event.id(),
        List.copyOf(parts.getOrDefault(place, Set.of())),
        notes.get(place),
        null,
        folded);
  }
}
