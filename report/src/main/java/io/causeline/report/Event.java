package io.causeline.report;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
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
 * @param source its line, as "Dock.scala:41"
 * @param usualSources only in stored reports of 0.7.0: the lines of other such events
 * @param standing for a match, how it stands to the trigger
 * @param trace for a root, or another send of no actor, the span that its thread was in
 * @param service that of its node, if the agent was told
 * @param version likewise
 * @param remarks what the report says of it
 * @param path for an actor below a sharded entity, as "thing/s161/pa"
 * @param caller if the source is in a helper, the line that has called that, where it is known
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
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Remark> remarks,
    @Nullable String path,
    @Nullable String caller) {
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
        List.of(),
        null,
        null);
  }

  public Event cutShort() {
    return with(marks -> marks.causesCutShort = true);
  }

  public Event withoutSomeWaits() {
    return with(marks -> marks.waitsLeftOut = true);
  }

  public Event sentTo(List<String> recipients) {
    return with(marks -> marks.to = recipients);
  }

  public Event from(String line, @Nullable String callersLine) {
    return with(
        marks -> {
          marks.source = line;
          marks.caller = callersLine;
        });
  }

  public Event asMatch(Standing how) {
    return with(marks -> marks.standing = how);
  }

  public Event within(Trace span) {
    return with(marks -> marks.trace = span);
  }

  public Event deployedAs(@Nullable String itsService, @Nullable String itsVersion) {
    return with(
        marks -> {
          marks.service = itsService;
          marks.version = itsVersion;
        });
  }

  public Event withRemarks(List<Remark> all) {
    return with(marks -> marks.remarks = all);
  }

  public Event at(String itsPath) {
    return with(marks -> marks.path = itsPath);
  }

  /** All that can be added to an event. */
  private final class Marks {
    boolean causesCutShort = Event.this.causesCutShort;
    boolean waitsLeftOut = Event.this.waitsLeftOut;
    List<String> to = Event.this.to;
    @Nullable String source = Event.this.source;
    @Nullable Standing standing = Event.this.standing;
    @Nullable Trace trace = Event.this.trace;
    @Nullable String service = Event.this.service;
    @Nullable String version = Event.this.version;
    List<Remark> remarks = Event.this.remarks;
    @Nullable String path = Event.this.path;
    @Nullable String caller = Event.this.caller;
  }

  private Event with(Consumer<Marks> change) {
    Marks marks = new Marks();
    change.accept(marks);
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
        marks.causesCutShort,
        marks.waitsLeftOut,
        marks.to,
        marks.source,
        usualSources,
        marks.standing,
        marks.trace,
        marks.service,
        marks.version,
        marks.remarks,
        marks.path,
        marks.caller);
  }

  /** The line that names this one event: the caller's, if its source is in a shared helper. */
  public @Nullable String ownLine() {
    return caller == null ? source : caller;
  }

  /** The event's actor, or what stands in for one. */
  public String who() {
    if (actor != null) {
      return path == null ? actor : path;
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
