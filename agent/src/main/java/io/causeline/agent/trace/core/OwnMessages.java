package io.causeline.agent.trace.core;

import io.causeline.agent.trace.Node;
import io.causeline.recorder.base.Sites;
import java.util.HashMap;
import org.jspecify.annotations.Nullable;

/** The lines that have asked for what an actor will send itself, at a death or a time-out. */
public final class OwnMessages {
  private OwnMessages() {}

  /** Only a send that a rule names is worth an entry. */
  public static void watchWith(Object watched, Object message) {
    TracedActor watcher = Lane.runningActor();
    if (watcher != null && Node.recorder().watchesSend(watcher, message)) {
      if (watcher.watchSites == null) {
        watcher.watchSites = new HashMap<>();
      }
      watcher.watchSites.put(watched, CallSites.ofLater());
    }
  }

  /** Returns the line of a watch that has ended. */
  public static int endWatch(@Nullable TracedActor watcher, Object watched) {
    Integer site =
        watcher == null || watcher.watchSites == null ? null : watcher.watchSites.remove(watched);
    return site == null ? Sites.NONE : site;
  }

  public static void setReceiveTimeout() {
    TracedActor actor = Lane.runningActor();
    if (actor != null) {
      actor.timeoutSite = CallSites.ofLater();
    }
  }
}
