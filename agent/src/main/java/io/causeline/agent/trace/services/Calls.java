package io.causeline.agent.trace.services;

import io.causeline.agent.trace.Frame;
import io.causeline.agent.trace.Holder;
import org.jspecify.annotations.Nullable;

/** What hooks do with a library's object that may hold a {@link Call}. */
public final class Calls {
  /** A callback that is running. */
  public record Running(Call call, @Nullable Frame frame) {
    public void end() {
      call.endCallback(frame);
    }
  }

  private Calls() {}

  public static @Nullable Call heldBy(@Nullable Object holder) {
    return holder instanceof Holder some && some.causelineHeld() instanceof Call call ? call : null;
  }

  public static void write(@Nullable Object holder) {
    Call call = heldBy(holder);
    if (call != null) {
      call.write();
    }
  }

  public static void read(@Nullable Object holder) {
    Call call = heldBy(holder);
    if (call != null) {
      call.read();
    }
  }

  public static void noteStatus(@Nullable Object holder, int status) {
    Call call = heldBy(holder);
    if (call != null) {
      call.noteStatus(status);
    }
  }

  /** See {@link Call#beginCallback}. */
  public static @Nullable Running beginCallback(Object holder, boolean reads) {
    Call call = heldBy(holder);
    return call == null ? null : new Running(call, call.beginCallback(reads));
  }
}
