package io.causeline.agent.trace.actors;

import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.IdentityTable;
import io.causeline.agent.trace.core.Ending;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.ObservableChange;
import io.causeline.agent.trace.core.TracedActor;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A spawn by another than the parent, as of a top-level actor. If it is refused, the caller comes
 * after whoever has taken the name, or has asked the parent to stop.
 */
public final class SpawnAttempt {
  /** A name is taken before its actor exists. */
  private static final Set<SpawnAttempt> UNDER_WAY = ConcurrentHashMap.newKeySet();

  /** The spawns of actors that are deployed on other nodes. */
  private static final IdentityTable<ObservableChange> REMOTE = new IdentityTable<>();

  private final Holder parent;
  private final String name;
  private final Thread thread = Thread.currentThread();
  private final ObservableChange act = ObservableChange.now();

  /** Who had the name at first. It may end just after the refusal. */
  private final @Nullable Object earlierChild;

  private volatile boolean hasName;

  private SpawnAttempt(Holder parent, String name) {
    this.parent = parent;
    this.name = name;
    earlierChild = child();
  }

  /** Null for the parent itself, whom a refusal tells only of its own past. */
  public static @Nullable SpawnAttempt begin(Holder parent, String name) {
    if (Frames.current().top().traced == parent.causelineHeld()) {
      return null;
    }
    SpawnAttempt attempt = new SpawnAttempt(parent, name);
    UNDER_WAY.add(attempt);
    return attempt;
  }

  /** Notes that the running thread has got this name. */
  public static void reserved(Object parent, String name) {
    if (!UNDER_WAY.isEmpty()) {
      for (SpawnAttempt attempt : UNDER_WAY) {
        if (attempt.thread == Thread.currentThread() && attempt.isFor(parent, name)) {
          attempt.hasName = true;
        }
      }
    }
  }

  public void end(@Nullable Object child, @Nullable Throwable failure) {
    try {
      if (child != null && Deaths.tracedActorOf(child) == null) {
        REMOTE.update(child, none -> act);
      }
    } finally {
      UNDER_WAY.remove(this);
    }
    if (failure == null || hasName) {
      return;
    }
    if (Framework.isA(failure.getClass(), "actor.InvalidActorNameException")) {
      ObservableChange.follow(List.of(takingOfName()));
    } else if (failure instanceof IllegalStateException) {
      ObservableChange.follow(List.of(Ending.request((TracedActor) parent.causelineHeld())));
    }
  }

  private ObservableChange takingOfName() {
    // The winner enters its child before it leaves the set, so one of these two looks finds it.
    List<SpawnAttempt> rivals = UNDER_WAY.stream().filter(it -> it.isFor(parent, name)).toList();
    Object child = earlierChild == null ? child() : earlierChild;
    if (child != null) {
      ObservableChange spawn =
          Deaths.tracedActorOf(child) instanceof TracedActor traced
              ? traced.spawn()
              : REMOTE.get(child);
      if (spawn != null) {
        return spawn;
      }
    }
    for (SpawnAttempt rival : rivals) {
      if (rival.hasName) {
        return rival.act;
      }
    }
    return rivals.size() == 1 && entry() != null ? rivals.get(0).act : ObservableChange.UNKNOWN;
  }

  private boolean isFor(Object parent, String name) {
    return this.parent == parent && this.name.equals(name);
  }

  private @Nullable Object child() {
    return Children.actorOf(entry());
  }

  private @Nullable Object entry() {
    return Children.entry(parent, name);
  }
}
