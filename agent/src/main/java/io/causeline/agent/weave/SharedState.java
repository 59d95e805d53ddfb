package io.causeline.agent.weave;

import io.causeline.agent.trace.ClassFacts;
import io.causeline.agent.trace.IdentityTable;
import io.causeline.agent.trace.Visit;
import io.causeline.agent.trace.core.Doubts;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.weave.Advice.Enter;
import io.causeline.agent.weave.Advice.OnMethodEnter;
import io.causeline.agent.weave.Advice.OnMethodExit;
import io.causeline.recorder.misc.Unsafe;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The atomic variables, locks, latches and queues by which a library joins results. Whoever reads
 * one after a writer whom it is not known to follow has {@link Doubts}. The weaver's {@code
 * SharedAccesses} puts these calls in.
 */
public final class SharedState {
  /** For the objects that have no room for a note, such as the JDK's. */
  private static final IdentityTable<Object> OTHERS = new IdentityTable<>();

  /** Where each class has the field that its {@link Shared} methods use. */
  private static final ClassFacts<Long> PLACES = ClassFacts.from(SharedState::placeOf);

  private SharedState() {}

  /**
   * A library's object, to which the weaver has added room for a note. That is its maker's {@link
   * Visit} or null, until a write leaves more.
   */
  public interface Shared {
    @Nullable Object causelineWrites();

    void causelineWrites(Object note);
  }

  @SuppressWarnings("serial") // Its field is transient.
  private static final class Writes extends AtomicReference<@Nullable Visit> {
    /** Whoever has the object comes after its making, or got it by a way that is not seen. */
    final @Nullable Visit maker;

    Writes(@Nullable Object maker) {
      this.maker = (Visit) maker;
    }
  }

  public static void made(Object state) {
    try {
      Frame frame = Frames.isThreadIdle() ? null : Frames.current().top();
      if (frame == null || !frame.isRecorded()) {
        return;
      }
      Visit maker = frame.doubts().own();
      if (state instanceof Shared shared) {
        shared.causelineWrites(maker);
      } else {
        OTHERS.update(state, unused -> maker);
      }
    } catch (Throwable failure) {
      Frames.hookFailed(failure);
    }
  }

  /** Call it before the write, so that no reader can miss it. */
  public static void write(@Nullable Object state) {
    try {
      if (state != null && !Frames.isThreadIdle()) {
        write(Frames.current().top(), state);
      }
    } catch (Throwable failure) {
      Frames.hookFailed(failure);
    }
  }

  @SuppressWarnings("ReferenceEquality") // The same list needs no swap.
  private static void write(Frame frame, Object state) {
    if (frame.isFrameworks() || !frame.hasPast()) {
      return;
    }
    Object note = noteOf(state);
    if (!(note instanceof Writes) && frame.doubts().write(null, (Visit) note) == null) {
      return;
    }
    Writes writes = note instanceof Writes known ? known : beginWrites(state);
    Visit before;
    Visit after;
    do {
      before = writes.get();
      after = frame.doubts().write(before, writes.maker);
    } while (after != before && !writes.compareAndSet(before, after));
  }

  private static Writes beginWrites(Object state) {
    if (!(state instanceof Shared shared)) {
      return (Writes) Objects.requireNonNull(OTHERS.update(state, SharedState::asWrites));
    }
    long place = PLACES.get(state.getClass());
    while (true) {
      Object note = shared.causelineWrites();
      Writes writes = asWrites(note);
      if (writes == note || Unsafe.getUnsafe().compareAndSetReference(state, place, note, writes)) {
        return writes;
      }
    }
  }

  /** A subclass that has been given the field too uses its own. */
  private static long placeOf(Class<?> type) {
    Class<?> owner = type;
    while (!List.of(owner.getInterfaces()).contains(Shared.class)) {
      owner = owner.getSuperclass();
    }
    return Unsafe.getUnsafe().objectFieldOffset(owner, "causelineWrites");
  }

  private static Writes asWrites(@Nullable Object note) {
    return note instanceof Writes writes ? writes : new Writes(note);
  }

  /** Call it after the read. */
  public static void read(@Nullable Object state) {
    try {
      if (state != null && noteOf(state) instanceof Writes writes) {
        Frame frame = Frames.current().top();
        if (frame.isRecorded()) {
          frame.doubts().read(writes.get());
        }
      }
    } catch (Throwable failure) {
      Frames.hookFailed(failure);
    }
  }

  public static void locked(Object lock) {
    read(lock);
    write(lock);
  }

  /** The same for a read that blocks. Its caller goes on after it, whatever that is told. */
  public static void awaited(@Nullable Object latch) {
    read(latch);
    try {
      if (Frames.withLane().hasDoubted && Frames.current().top().hasDoubts()) {
        Frames.current().top().open();
      }
    } catch (Throwable failure) {
      Frames.hookFailed(failure);
    }
  }

  private static @Nullable Object noteOf(Object state) {
    return state instanceof Shared shared ? shared.causelineWrites() : OTHERS.get(state);
  }

  /**
   * A method that tells its caller nothing, so that what it reads is no part of the caller's past.
   */
  @Hook(
      in = {},
      method = "*")
  public static final class Signal {
    @OnMethodEnter
    public static @Nullable Visit enter() {
      return Frames.withLane().hasDoubted ? Frames.current().top().doubts().pending() : null;
    }

    @OnMethodExit(onThrow = true)
    public static void exit(@Enter @Nullable Visit pending) {
      if (Frames.withLane().hasDoubted && Frames.current().top().hasDoubts()) {
        Frames.current().top().doubts().backTo(pending);
      }
    }
  }

  /** A request for elements, or for no more. */
  @Hook(
      in = {},
      method = "*")
  public static final class Demand {
    @OnMethodEnter
    public static @Nullable Doubts enter() {
      Doubts doubts = Frames.isThreadIdle() ? null : Frames.current().top().doubts();
      return doubts != null && doubts.beginDemand() ? doubts : null;
    }

    @OnMethodExit(onThrow = true)
    public static void exit(@Enter @Nullable Doubts doubts) {
      if (doubts != null) {
        doubts.endDemand();
      }
    }
  }
}
