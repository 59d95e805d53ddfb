package io.causeline.agent.hooks;

import io.causeline.agent.trace.tasks.ChannelCallback;
import io.causeline.agent.weave.Advice.Argument;
import io.causeline.agent.weave.Advice.OnMethodEnter;
import io.causeline.agent.weave.Hook;
import java.nio.channels.CompletionHandler;
import org.jspecify.annotations.Nullable;

/**
 * The JDK's asynchronous channels. Each operation takes its handler last, and shows it to nobody.
 */
public final class ChannelHooks {
  private static final String FILE = "sun.nio.ch.AsynchronousFileChannelImpl";
  private static final String SOCKET = "sun.nio.ch.AsynchronousSocketChannelImpl";
  private static final String SERVER = "sun.nio.ch.AsynchronousServerSocketChannelImpl";

  private ChannelHooks() {}

  @Hook(
      in = FILE,
      method = {"read", "write"},
      arity = 4)
  public static final class UseFile {
    @OnMethodEnter(replacesArgument = 3)
    public static @Nullable CompletionHandler<?, ?> enter(
        @Argument(3) @Nullable CompletionHandler<?, ?> handler) {
      return ChannelCallback.of(handler);
    }
  }

  @Hook(in = FILE, method = "lock", arity = 5)
  public static final class LockFile {
    @OnMethodEnter(replacesArgument = 4)
    public static @Nullable CompletionHandler<?, ?> enter(
        @Argument(4) @Nullable CompletionHandler<?, ?> handler) {
      return ChannelCallback.of(handler);
    }
  }

  @Hook(in = SOCKET, method = "connect", arity = 3)
  public static final class ConnectSocket {
    @OnMethodEnter(replacesArgument = 2)
    public static @Nullable CompletionHandler<?, ?> enter(
        @Argument(2) @Nullable CompletionHandler<?, ?> handler) {
      return ChannelCallback.of(handler);
    }
  }

  @Hook(
      in = SOCKET,
      method = {"read", "write"},
      arity = 7,
      first = "boolean")
  public static final class UseSocket {
    @OnMethodEnter(replacesArgument = 6)
    public static @Nullable CompletionHandler<?, ?> enter(
        @Argument(6) @Nullable CompletionHandler<?, ?> handler) {
      return ChannelCallback.of(handler);
    }
  }

  @Hook(in = SERVER, method = "accept", arity = 2)
  public static final class AcceptSocket {
    @OnMethodEnter(replacesArgument = 1)
    public static @Nullable CompletionHandler<?, ?> enter(
        @Argument(1) @Nullable CompletionHandler<?, ?> handler) {
      return ChannelCallback.of(handler);
    }
  }
}
