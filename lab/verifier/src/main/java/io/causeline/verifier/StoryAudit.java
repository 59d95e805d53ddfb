package io.causeline.verifier;

import io.causeline.report.Report;
import io.causeline.report.Story;
import io.causeline.report.outline.Outline;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Lays stories over the log, as is done with a report's chain. */
public final class StoryAudit {
  private final Descriptions descriptions;

  StoryAudit(Desk desk) {
    descriptions = new Descriptions(desk, 0);
  }

  /** One line for each link or event of the story that is not in the log, or each wrong fold. */
  public List<String> falsehoods(Story story) {
    String focus = Objects.requireNonNullElse(story.focus(), "");
    var chain =
        new Report(
            "",
            "",
            0,
            "",
            "",
            Map.of(),
            focus,
            List.of(),
            null,
            false,
            null,
            story.to(),
            null,
            story.events(),
            story.links());
    // A story is true if any placement fits. The usual one guesses among a strand's equal waits
    // that it shows a trigger's causes, but a story has effects too.
    List<String> found = new Placement(chain, descriptions).finish().falsehoods;
    if (!found.isEmpty()) {
      found = new Placement(chain, descriptions).withReceivesByTime().finish().falsehoods;
    }
    return found.isEmpty() ? OutlineAudit.faults(story, Outline.of(story)) : found;
  }
}
