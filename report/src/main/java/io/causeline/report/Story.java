package io.causeline.report;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonValue;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The recorded events of one key or actor. It is made for each reader, and never stored.
 *
 * @param from and {@code to} bound the time that was searched. Causes may be older
 * @param recordsFrom how far back any monitor's records reach; null if none has any
 * @param matches the events that carry the key, or that are the actor's. The others lead to them or
 *     follow from them
 * @param focus the event whose causes or effects alone are shown
 * @param verdicts one for each clause that each of the matches is a trigger of
 * @param losses the times of which events may be missing
 * @param notes what else the reader should know, in sentences
 * @param hashed the fields and ids that were not searched, since only their hashes are known
 * @param mayBeHashed nothing was found, and the key or id may be known only by its hash
 * @param next names the page of older matches; null if there is none
 * @param progress only while the search goes on. All the lists are then empty
 */
public record Story(
    Instant from,
    Instant to,
    @Nullable Instant recordsFrom,
    List<Event> events,
    List<Link> links,
    List<String> matches,
    @Nullable String focus,
    List<Verdict> verdicts,
    List<Loss> losses,
    List<String> notes,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> hashed,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean mayBeHashed,
    @Nullable String next,
    @Nullable Progress progress) {

  public Story {
    hashed = hashed == null ? List.of() : hashed;
  }

  public static Story unfinished(Instant from, Instant to, Progress progress) {
    return new Story(
        from, to, null, List.of(), List.of(), List.of(), null, List.of(), List.of(), List.of(),
        List.of(), false, null, progress);
  }

  /**
   * What became of one trigger of one clause.
   *
   * @param id that of the report, the suspect or the gap that says so
   * @param bindings the values for which it is violated or suspect, if the event is a trigger for
   *     each element of a collection
   */
  public record Verdict(
      String trigger,
      String rule,
      int clause,
      Outcome outcome,
      @Nullable String id,
      @Nullable Map<String, Object> bindings) {

    public Verdict about(@Nullable Map<String, Object> element) {
      return new Verdict(trigger, rule, clause, outcome, id, element);
    }
  }

  /** What a verdict says. */
  public enum Outcome {
    HELD,
    VIOLATED,
    SUSPECT,
    UNCHECKED,
    /** It has not been decided yet. */
    OPEN,
    /** The event ends a sequence. The clause held, or the rest of the sequence did not happen. */
    NOT_VIOLATED,
    /** Reports or gaps of its time have been deleted, or its node, which a gap may name. */
    UNKNOWN;

    @JsonValue
    public String word() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  /**
   * A time of which records are missing.
   *
   * @param nodes whose they are; empty if they may be any node's
   */
  public record Loss(Instant from, Instant to, List<String> nodes, String reason) {}

  /**
   * How far a search has come.
   *
   * @param job to be sent with the same query, which then goes on and does not begin again
   * @param waiting checking is late, and has the monitors to itself
   */
  public record Progress(String job, Instant searchedBackTo, boolean waiting) {}
}
