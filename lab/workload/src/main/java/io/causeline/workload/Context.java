package io.causeline.workload;

/** What a host lets an actor do during a step. Each message object is sent once. */
public interface Context {
  /** Messages from one actor to another arrive in the order sent. */
  void send(Kind kind, long id, Message message);

  /** Sends a request whose {@link #reply} comes back to this actor as a message. */
  default void ask(Kind kind, long id, Message request) {
    send(kind, id, request);
  }

  /** Answers the request being handled, which the named actor asked. */
  default void reply(Kind kind, long id, Message answer) {
    send(kind, id, answer);
  }

  /** Delivers a message to this actor, no sooner than the delay. */
  void schedule(long delayMs, Message message);

  /** Stops this actor when the step ends. */
  void stop();
}
