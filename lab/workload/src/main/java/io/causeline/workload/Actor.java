package io.causeline.workload;

/** One actor's logic, free of any runtime. A host makes it on its first message. */
public abstract class Actor {
  /** Thrown by a handler on purpose. The host records the failure and keeps the actor. */
  public static final class Failure extends RuntimeException {
    private static final long serialVersionUID = 1;

    Failure(String message) {
      super(message, null, false, false);
    }
  }

  final World world;
  final long id;
  private int state;

  Actor(World world, long id) {
    this.world = world;
    this.id = id;
  }

  /** Handles one message. */
  public abstract void receive(Message message, Context context);

  /** Whether the host must stash this message, and offer it again after each later step. */
  public boolean defers(Message message) {
    return false;
  }

  /** All that an event-sourced host has to persist. */
  public final int state() {
    return state;
  }

  /** Takes up a persisted {@link #state}. */
  public final void restore(int persisted) {
    state = persisted;
  }

  final boolean has(int flag) {
    return (state & flag) != 0;
  }

  final void mark(int flag) {
    state |= flag;
  }

  /** Sends to the busy actor of that kind which serves the key. */
  final void tell(Context context, Kind hub, long key, Message message) {
    context.send(hub, world.hub(hub, key), message);
  }

  static void meter(Context context) {
    context.send(Kind.GATEWAY, 0, new Message.Meter());
  }
}
