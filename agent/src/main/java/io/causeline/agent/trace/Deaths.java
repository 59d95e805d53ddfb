package io.causeline.agent.trace;

import io.causeline.recorder.BuiltIn;
import io.causeline.wire.Stamp;
import org.jspecify.annotations.Nullable;

/** An actor's end, and the notices of it. */
public final class Deaths {
  private Deaths() {}

  /**
   * Records the end of the running actor, before its mailbox closes. A watch that finds it closed
   * is answered with the stamp that this leaves on the cell.
   */
  public static void die(Cell cell) {
    Frame frame = Frames.current().top();
    if (frame.cell == cell) {
      stop(frame);
      frame.send(BuiltIn.DEATH_NOTICE, cell);
      // Nobody looks for a stream by its path.
      if (Stamp.isRecord(cell.record) && cell.role != Cell.Role.OPAQUE) {
        Graves graves = cell.isEntity() ? Graves.OF_ENTITIES : Graves.OF_ACTORS;
        graves.add(cell.path(), cell.record, cell.tick);
      }
    }
  }

  /** Null unless this is a reference to a local actor whose end was recorded. */
  static Graves.@Nullable Grave endOf(Object reference) {
    return cellOf(reference) instanceof Cell cell
            && cell.causelinePayload() == BuiltIn.DEATH_NOTICE
            && Stamp.isRecord(cell.record)
        ? new Graves.Grave(cell.record, cell.tick, 0)
        : null;
  }

  /**
   * Stamps a notice that {@code dead} has ended.
   *
   * @param late whether another gives it in its stead: the watch came late, or its node is gone
   */
  public static void notice(Carrier notice, Object dead, boolean late) {
    Frame frame = Frames.current().top();
    if (frame.cell != null && frame.cell.is(dead)) {
      stop(frame);
      frame.send(BuiltIn.DEATH_NOTICE, notice);
    } else if (!late || (frame.isFrameworks() && frame.payload == BuiltIn.DEATH_NOTICE)) {
      frame.send(BuiltIn.DEATH_NOTICE, notice);
    } else if (cellOf(dead) instanceof Cell cell
        && cell.causelinePayload() == BuiltIn.DEATH_NOTICE) {
      Stamps.copy(cell, notice);
    } else {
      notice.causelineCarry(Stamp.NONE, 0, BuiltIn.DEATH_NOTICE);
    }
  }

  private static void stop(Frame frame) {
    Activation activation = frame.activation();
    if (activation != null) {
      activation.stop();
    }
  }

  /** A reference that was resolved from a path after the end has no cell. */
  private static @Nullable Object cellOf(Object reference) {
    Object holder =
        Framework.nameOf(reference.getClass()).equals("actor.LocalActorRef")
            ? Reflect.call(reference, "underlying")
            : reference;
    return holder instanceof Holder held ? held.causelineHeld() : null;
  }
}
