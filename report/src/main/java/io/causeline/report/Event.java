package io.causeline.report;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One event of a chain.
 *
 * @param actor "Kind/id"; null for a root, a dead letter, or a continuation that no actor set up
 * @param thread the thread's name, where there is no actor
 * @param step the step that the actor had reached in this incarnation; 0 during set-up
 * @param continuation true if this ran in a future's callback or a timer, not in the actor's order
 * @param message the message's simple class name; built-in messages are in parentheses
 * @param fields those that a rule names or shows, but for any that could not be read
 * @param time for a send that no rule names, the time of the recorded event before it in its step
 * @param causesCutShort true for a match whose causes, or whose fork, the chain may lack
 * @param waitsLeftOut true if its thread had waited for other work, which the chain does not show
 * @param to for a send, those who are known to have received it: actors, or else threads
 * @param source the line of a send that a rule names, or of a failure, as "Dock.scala:41"
 * @param usualSources without a source: the lines from which this kind of actor sent this class of
 *     message, or failed so, at other times
 * @param standing for a match, how it stands to the trigger
 * @param trace for a root, or another send of no actor, the span that its thread was in
 * @param service that of its node, if the agent was told
 * @param version likewise
 * @param remarks what the report says of it
 */
public record Event(
    String id,
    Kind kind,
    String node,
    @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable String actor,
    @Nullable String actorClass,
    @Nullable String thread,
    @Nullable Long step,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean continuation,
    @Nullable String message,
    Map<String, @Nullable Object> fields,
    Instant time,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean causesCutShort,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean waitsLeftOut,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> to,
    @Nullable String source,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> usualSources,
    @Nullable Standing standing,
    @Nullable Trace trace,
    @Nullable String service,
    @Nullable String version,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Remark> remarks) {
  public Event {
    remarks = remarks == null ? List.of() : remarks;
    to = to == null ? List.of() : to;
    usualSources = usualSources == null ? List.of() : usualSources;
  }

  /** An event with none of the marks that the other methods add. */
  public Event(
      String id,
      Kind kind,
      String node,
      @Nullable String actor,
      @Nullable String actorClass,
      @Nullable String thread,
      @Nullable Long step,
      boolean continuation,
      @Nullable String message,
      Map<String, @Nullable Object> fields,
      Instant time) {
    this(
        id,
        kind,
        node,
        actor,
        actorClass,
        thread,
        step,
        continuation,
        message,
        fields,
        time,
        false,
        false,
        List.of(),
        null,
        List.of(),
        null,
        null,
        null,
        null,
        List.of());
  }

  public Event cutShort() {
    return marked(true, waitsLeftOut, to, source, usualSources, standing);
  }

  public Event withoutSomeWaits() {
    return marked(causesCutShort, true, to, source, usualSources, standing);
  }

  public Event sentTo(List<String> recipients) {
    return marked(causesCutShort, waitsLeftOut, recipients, source, usualSources, standing);
  }

  public Event from(@Nullable String line, List<String> usualLines) {
    return marked(causesCutShort, waitsLeftOut, to, line, usualLines, standing);
  }

  public Event asMatch(Standing how) {
    return marked(causesCutShort, waitsLeftOut, to, source, usualSources, how);
  }

  public Event within(Trace span) {
    return placed(span, service, version, remarks);
  }

  public Event deployedAs(@Nullable String itsService, @Nullable String itsVersion) {
    return placed(trace, itsService, itsVersion, remarks);
  }

  public Event withRemarks(List<Remark> all) {
    return placed(trace, service, version, all);
  }

  private Event placed(
      @Nullable Trace span,
      @Nullable String itsService,
      @Nullable String itsVersion,
      List<Remark> said) {
    return new Event(
        id,
        kind,
        node,
        actor,
        actorClass,
        thread,
        step,
        continuation,
        message,
        fields,
        time,
        causesCutShort,
        waitsLeftOut,
        to,
        source,
        usualSources,
        standing,
        span,
        itsService,
        itsVersion,
        said);
  }

  private Event marked(
      boolean cut,
      boolean lacksWaits,
      List<String> recipients,
      @Nullable String line,
      List<String> usualLines,
      @Nullable Standing how) {
    return new Event(
        id,
        kind,
        node,
        actor,
        actorClass,
        thread,
        step,
        continuation,
        message,
        fields,
        time,
        cut,
        lacksWaits,
        recipients,
        line,
        usualLines,
        how,
        trace,
        service,
        version,
        remarks);
  }

  /** The event's actor, or what stands in for one. */
  public String who() {
    if (actor != null) {
      return actor;
    } else if (kind == Kind.DEAD_LETTER) {
      return "dead letters";
    }
    return thread == null ? "no actor" : "thread " + thread;
  }

  /** What happened. */
  public enum Kind {
    @JsonProperty("send")
    SEND,
    @JsonProperty("receive")
    RECEIVE,
    @JsonProperty("start")
    START,
    @JsonProperty("stop")
    STOP,
    @JsonProperty("fail")
    FAIL,
    @JsonProperty("dead-letter")
    DEAD_LETTER,
    @JsonProperty("persist")
    PERSIST,
    @JsonProperty("unhandled")
    UNHANDLED
  }
}
