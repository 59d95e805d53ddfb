package testapp;

import org.apache.pekko.actor.AbstractActorWithStash;

/** Runs an errand's code, and then stashes it. Any other message opens the gate. */
final class LookingGate extends AbstractActorWithStash {
  private final Runnable handle;
  private boolean open;

  /**
   * Makes a closed gate.
   *
   * @param handle runs after an errand's code once the gate is open
   */
  LookingGate(Runnable handle) {
    this.handle = handle;
  }

  @Override
  public Receive createReceive() {
    return receiveBuilder().match(Errand.class, this::look).matchAny(any -> open()).build();
  }

  private void look(Errand errand) {
    errand.code().run();
    if (open) {
      handle.run();
    } else {
      stash();
    }
  }

  private void open() {
    open = true;
    unstashAll();
  }
}
