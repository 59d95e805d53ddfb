package io.causeline.agent.trace;

import io.causeline.recorder.BuiltIn;
import io.causeline.recorder.Context;
import io.causeline.wire.Stamp;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Writes the record with which a frame's start or step begins, on whichever thread gets to it. */
final class Opening {
  private final Frame frame;

  /** The message of a step that is owed, with its fields as they were when it began. */
  private @Nullable Object asReceived;

  Opening(Frame frame) {
    this.frame = frame;
  }

  /** Call it before the handler of a step that is owed can change its message. */
  void readFields() {
    asReceived =
        Node.recorder().snapshot(frame.context, cell(), Objects.requireNonNull(frame.payload));
  }

  void forget() {
    asReceived = null;
  }

  void writeStep(Context context) {
    Object payload = Objects.requireNonNull(frame.payload);
    cell().endSetUp();
    if (Stamps.hasNoPast(frame.record, frame.tick)) {
      Node.recorder().root(context, Activation.FRAMEWORK_THREAD, payload);
      frame.causelineCarry(context.stampId(), context.stampBits(), payload);
    }
    Object message = asReceived == null ? payload : asReceived;
    asReceived = null;
    Node.recorder().step(context, cell(), message, frame.record, frame.tick);
  }

  void writeStart(Context context) {
    Cell cell = cell();
    cell.started = true;
    cell.forecast();
    if (!cell.isEntity() && Stamps.hasNoPast(cell.record, cell.tick)) {
      Node.recorder().root(context, cell.spawner, BuiltIn.SPAWN);
      cell.causelineCarry(context.stampId(), context.stampBits(), null);
    }
    long spawn = cell.record == Stamp.NONE ? Stamp.UNKNOWN : cell.record;
    Node.recorder().start(context, cell, spawn, cell.tick);
  }

  /** Notes the step that the actor has reached. */
  void reached(Context context) {
    Node.recorder().mark(context);
    cell().record = context.stampId();
    cell().tick = context.stampBits();
  }

  /** Records what is owed, for a thread that is still in the application's code as the JVM ends. */
  void writeAtExit() {
    if (frame.activation.owesStart()) {
      writeStart(new Context());
    } else if (frame.activation.owesStep()) {
      writeStep(new Context());
    }
  }

  /** The same while that thread goes on, if a rule names the event and the thread is stuck. */
  boolean writeIfNamed(BooleanSupplier stuck) {
    Activation activation = frame.activation;
    Context context = new Context();
    // Its set-up may be settling its kind meanwhile.
    synchronized (cell()) {
      boolean starts = activation.owesStart() && !activation.waitsForSetUp();
      if (!(starts || activation.owesStep())
          || !Node.recorder().watchesBeginning(cell(), starts ? null : frame.payload)
          || !stuck.getAsBoolean()) {
        return false;
      } else if (starts) {
        writeStart(context);
      } else {
        writeStep(context);
      }
      reached(context);
      return true;
    }
  }

  private Cell cell() {
    return Objects.requireNonNull(frame.cell);
  }
}
