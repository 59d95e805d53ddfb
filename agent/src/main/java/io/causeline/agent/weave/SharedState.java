package io.causeline.agent.weave;

import io.causeline.agent.trace.ClassFacts;
import io.causeline.agent.trace.IdentityTable;
import io.causeline.agent.trace.Visit;
import io.causeline.agent.trace.core.Doubts;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.Standstill;
import io.causeline.agent.weave.Advice.Enter;
import io.causeline.agent.weave.Advice.OnMethodEnter;
import io.causeline.agent.weave.Advice.OnMethodExit;
import io.causeline.recorder.base.ClassBits;
import io.causeline.recorder.jit.DontInline;
import io.causeline.recorder.jit.ForceInline;
import io.causeline.recorder.misc.Unsafe;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The atomic variables, locks, latches and queues by which a library joins results. Whoever reads
 * one after a writer whom it is not known to follow has {@link Doubts}. The weaver's {@code
 * SharedAccesses} puts these calls in.
 *
 * <p>A pipeline makes about a hundred of them for an element. So those on a method's own object
 * take a few instructions in its place, as long as a {@link Standstill} holds.
 */
public final class SharedState {
  /** For the objects that have no room for a note, such as the JDK's. */
  private static final IdentityTable<Object> OTHERS = new IdentityTable<>();

  /**
   * Where each class has the field that its {@link Shared} methods use, or 0. A test for that
   * interface would be dearer, and would push the library's own out of the class's cache.
   */
  private static final ClassBits PLACES = ClassFacts.bits(SharedState::placeOf);

  private SharedState() {}

  /**
   * A library's object, to which the weaver has added room for a note. That is its maker's {@link
   * Standstill} or null, until a write leaves more.
   */
  public interface Shared {
    @Nullable Object causelineWrites();

    void causelineWrites(@Nullable Object note);
  }

  @SuppressWarnings("serial") // Its field is transient.
  private static final class Writes extends AtomicReference<@Nullable Visit> {
    /** Whoever has the object comes after its making, or got it by a way that is not seen. */
    final @Nullable Visit maker;

    Writes(@Nullable Object note) {
      maker = makerIn(note);
    }
  }

  private static @Nullable Visit makerIn(@Nullable Object note) {
    return note instanceof Standstill maker ? maker.visit : null;
  }

  /** The note for a {@link Shared} object that is being made. */
  @DontInline
  public static @Nullable Object maker() {
    try {
      Standstill held = Standstill.holding();
      return held != null ? held : Standstill.begin();
    } catch (Throwable failure) {
      Frames.hookFailed(failure);
      return null;
    }
  }

  /** Notes the making of one of the JDK's objects. */
  @DontInline
  public static void made(Object state) {
    try {
      Object maker = maker();
      if (makerIn(maker) != null) {
        OTHERS.update(state, unused -> maker);
      }
    } catch (Throwable failure) {
      Frames.hookFailed(failure);
    }
  }

  /** As {@link #write(Object)}, in a method of {@code self}, which has this note. */
  @ForceInline
  public static void write(@Nullable Object state, Object self, @Nullable Object note) {
    if (!(state == self && note instanceof Standstill maker && maker.holds())) {
      write(state);
    }
  }

  /** Call it before the write, so that no reader can miss it. */
  @DontInline
  public static void write(@Nullable Object state) {
    try {
      Standstill held = Standstill.holding();
      if (state != null && (held == null || !addsNothing(held, state))) {
        writeInFrame(state);
      }
    } catch (Throwable failure) {
      Frames.hookFailed(failure);
    }
  }

  private static boolean addsNothing(Standstill writer, Object state) {
    if (writer.visit == null) {
      return true;
    }
    Object note = noteOf(state);
    if (note instanceof Writes writes) {
      return writer.heads(writes.maker) || writer.heads(writes.get()) || writer.leavesNoVisit();
    } else if (note == writer) {
      return true;
    } else if (!writer.heads(makerIn(note))) {
      return writer.leavesNoVisit();
    }
    // A task that writes as its giver takes the object over, so that its next writes are quick.
    long place = PLACES.of(state);
    if (place != 0) {
      Unsafe.getUnsafe().compareAndSetReference(state, place, note, writer);
    }
    return true;
  }

  @DontInline
  private static void writeInFrame(Object state) {
    Frame frame = Frames.isThreadIdle() ? null : Frames.current().top();
    if (frame != null) {
      write(frame, state);
    }
    if (frame == null || !frame.hasDoubts()) {
      Standstill.begin();
    }
  }

  @SuppressWarnings("ReferenceEquality") // The same list needs no swap.
  private static void write(Frame frame, Object state) {
    if (frame.isFrameworks() || !frame.hasPast()) {
      return;
    }
    Object note = noteOf(state);
    if (!(note instanceof Writes) && frame.doubts().write(null, makerIn(note)) == null) {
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
    long place = PLACES.of(state);
    if (place == 0) {
      return (Writes) Objects.requireNonNull(OTHERS.update(state, SharedState::asWrites));
    }
    while (true) {
      Object note = noteOf(state);
      Writes writes = asWrites(note);
      if (writes == note || Unsafe.getUnsafe().compareAndSetReference(state, place, note, writes)) {
        return writes;
      }
    }
  }

  /** A subclass that has been given the field too uses its own. */
  private static int placeOf(Class<?> type) {
    if (!Shared.class.isAssignableFrom(type)) {
      return 0;
    }
    Class<?> owner = type;
    while (!List.of(owner.getInterfaces()).contains(Shared.class)) {
      owner = owner.getSuperclass();
    }
    return (int) Unsafe.getUnsafe().objectFieldOffset(owner, "causelineWrites");
  }

  private static Writes asWrites(@Nullable Object note) {
    return note instanceof Writes writes ? writes : new Writes(note);
  }

  /** As {@link #read(Object)}, in a method of {@code self}, which has this note. */
  @ForceInline
  public static void read(@Nullable Object state, Object self, @Nullable Object note) {
    if (state != self) {
      read(state);
    } else if (note instanceof Writes writes) {
      readWrites(writes);
    }
  }

  /** Call it after the read. */
  @ForceInline
  public static void read(@Nullable Object state) {
    try {
      if (state != null && noteOf(state) instanceof Writes writes) {
        readWrites(writes);
      }
    } catch (Throwable failure) {
      Frames.hookFailed(failure);
    }
  }

  @DontInline
  private static void readWrites(Writes noted) {
    try {
      Visit writes = noted.get();
      Standstill held = Standstill.holding();
      if (writes != null && (held == null || writes.next() != null || !held.heads(writes))) {
        Frame frame = Frames.current().top();
        if (frame.isRecorded()) {
          frame.doubts().read(writes);
        }
      }
    } catch (Throwable failure) {
      Frames.hookFailed(failure);
    }
  }

  @ForceInline
  public static void locked(Object lock, Object self, @Nullable Object note) {
    if (!(lock == self && note instanceof Standstill maker && maker.holds())) {
      locked(lock);
    }
  }

  @DontInline
  public static void locked(Object lock) {
    read(lock);
    write(lock);
  }

  /** The same for a read that blocks. Its caller goes on after it, whatever that is told. */
  public static void awaited(@Nullable Object latch) {
    read(latch);
    try {
      if (pending() != null) {
        Frames.current().top().open();
      }
    } catch (Throwable failure) {
      Frames.hookFailed(failure);
    }
  }

  /**
   * A subscriber is about to call its function. If the running code has made that subscriber, the
   * function may tell it anything, so what has been read on the way is part of its past.
   */
  public static void beforeConsumer(Object subscriber) {
    try {
      if (pending() != null) {
        Object note = noteOf(subscriber);
        Visit maker = note instanceof Writes writes ? writes.maker : makerIn(note);
        Frame frame = Frames.current().top();
        if (maker != null && maker.turn() == frame.turn()) {
          frame.open();
        }
      }
    } catch (Throwable failure) {
      Frames.hookFailed(failure);
    }
  }

  @ForceInline
  private static @Nullable Object noteOf(Object state) {
    int place = PLACES.of(state);
    return place == 0 ? OTHERS.get(state) : Unsafe.getUnsafe().getReference(state, place);
  }

  /** The running frame's doubts, if it has any. */
  @DontInline
  private static @Nullable Visit pending() {
    if (Standstill.holding() != null || !Frames.withLane().hasDoubted) {
      return null;
    }
    Frame frame = Frames.current().top();
    return frame.hasDoubts() ? frame.doubts().pending() : null;
  }

  /**
   * A method that tells its caller nothing, so that what it reads is no part of the caller's past.
   */
  @Hook(
      in = {},
      method = "*")
  public static final class Signal {
    /** Returns the standstill that holds, or else the doubts so far. */
    @OnMethodEnter
    @ForceInline
    public static @Nullable Object enter() {
      Standstill held = Standstill.holding();
      return held != null ? held : pending();
    }

    @OnMethodExit(onThrow = true)
    @ForceInline
    public static void exit(@Enter @Nullable Object entered) {
      if (!(entered instanceof Standstill own && own.stillHolds())) {
        backTo(entered);
      }
    }

    @DontInline
    private static void backTo(@Nullable Object entered) {
      if (pending() != null) {
        Frames.current().top().doubts().backTo(entered instanceof Visit earlier ? earlier : null);
      }
    }
  }

  /** A request for elements, or for no more. */
  @Hook(
      in = {},
      method = "*")
  public static final class Demand {
    @OnMethodEnter
    @DontInline
    public static @Nullable Doubts enter() {
      Standstill held = Standstill.holding();
      Doubts doubts =
          held != null
              ? held.doubts()
              : Frames.isThreadIdle() ? null : Frames.current().top().doubts();
      return doubts != null && doubts.beginDemand() ? doubts : null;
    }

    @OnMethodExit(onThrow = true)
    @ForceInline
    public static void exit(@Enter @Nullable Doubts doubts) {
      if (doubts != null) {
        doubts.endDemand();
      }
    }
  }
}
