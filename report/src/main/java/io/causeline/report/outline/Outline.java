package io.causeline.report.outline;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonValue;
import io.causeline.report.Link;
import io.causeline.report.Report;
import io.causeline.report.Story;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * What a reader is shown of a chain. It is made from the chain for each reader, and never stored.
 * Each of the chain's events is in exactly one row, and one shown event leads to another here if
 * and only if it does so in the chain. See journal/decisions/one-screen.md.
 *
 * @param rows in reading order, so that every link leads down
 * @param why what the rows show, in sentences
 */
@JsonInclude(JsonInclude.Include.NON_EMPTY)
public record Outline(List<Row> rows, List<Path> links, List<String> why) {

  public static Outline of(Report report) {
    ChainGraph chain = new ChainGraph(report.events(), report.links());
    Marks marks = new Marks(chain, report);
    return new Choice(chain, marks).forOneScreen().outline();
  }

  /** A story comes in pages, so only its callbacks and its receives fold. */
  public static Outline of(Story story) {
    ChainGraph chain = new ChainGraph(story.events(), story.links());
    return new Choice(chain, new Marks(chain, story)).ofEveryHop().outline();
  }

  /** With nothing folded. */
  public static Outline whole(Report report) {
    ChainGraph chain = new ChainGraph(report.events(), report.links());
    return Folding.ofNothing(chain, new Marks(chain, report)).outline();
  }

  public static Outline whole(Story story) {
    ChainGraph chain = new ChainGraph(story.events(), story.links());
    return Folding.ofNothing(chain, new Marks(chain, story)).outline();
  }

  /**
   * One shown event, or one line that stands for hidden ones.
   *
   * @param event the shown event's id; null in a line
   * @param note such as why its causes are not known
   * @param text what a line says; null for a shown event
   * @param folded the ids of the hidden events. Those of a shown event are its callbacks, and its
   *     receive
   */
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  public record Row(
      @Nullable String event,
      List<Part> parts,
      @Nullable String note,
      @Nullable String text,
      List<String> folded) {}

  /**
   * A way from one shown event to another.
   *
   * @param via the hidden events on it, in order. The chain links each to the next
   */
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  public record Path(String from, String to, Kind kind, List<String> via) {}

  /** That of the chain's own link, or {@link #PATH} if hidden events lie between. */
  public enum Kind {
    MESSAGE,
    SAME_ACTOR,
    FOUND_GONE,
    PATH;

    static Kind of(Link link) {
      return valueOf(link.kind().name());
    }

    @JsonValue
    public String word() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  /** What an event is to the verdict. No fold hides an event that has a part. */
  public enum Part {
    TRIGGER,
    MATCH,
    FORK,
    /** The path between the trigger and a match leaves what {@code through} allows. */
    LEAVES,
    /** The trigger's request got this far. */
    FURTHEST,
    /** An actor's stop that explains a dead letter or a missing event. */
    END;

    @JsonValue
    public String word() {
      return name().toLowerCase(Locale.ROOT);
    }
  }
}
