package io.causeline.report;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Instant;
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
 * @param time for a send that no rule names, the time of the recorded event before it in its step
 * @param causesCutShort true for a match whose causes the chain does not follow to their root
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
    Map<String, Object> fields,
    Instant time,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean causesCutShort) {

  /** An event whose causes are not cut short. */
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
      Map<String, Object> fields,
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
        false);
  }

  public Event cutShort() {
    return new Event(
        id, kind, node, actor, actorClass, thread, step, continuation, message, fields, time, true);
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
    DEAD_LETTER
  }
}
