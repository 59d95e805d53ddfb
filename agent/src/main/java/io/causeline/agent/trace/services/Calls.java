package io.causeline.agent.trace.services;

import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.core.Frame;
import java.net.ConnectException;
import java.net.SocketTimeoutException;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** What hooks do with a library's object that may hold a {@link Call}. */
public final class Calls {
  /** The agent's loader cannot see these. */
  private static final Set<String> JDK_TIME_OUTS =
      Set.of("java.net.http.HttpTimeoutException", "java.net.http.HttpConnectTimeoutException");

  /** A callback that is running. */
  public record Running(Call call, @Nullable Frame frame) {
    /** A library ends the call of a callback that has thrown, and the other end hears of that. */
    public void end(boolean threw) {
      try {
        if (threw) {
          call.write();
        }
      } finally {
        call.endCallback(frame);
      }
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

  /** False for a failure that the client has made up itself, of which no server has told it. */
  public static boolean mayBeServers(@Nullable Throwable thrown) {
    Throwable failure = thrown instanceof CompletionException ? thrown.getCause() : thrown;
    return failure != null
        && !(failure instanceof CancellationException
            || failure instanceof ConnectException
            || failure instanceof SocketTimeoutException
            || failure instanceof TimeoutException
            || JDK_TIME_OUTS.contains(failure.getClass().getName()));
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
