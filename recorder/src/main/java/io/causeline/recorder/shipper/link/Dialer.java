package io.causeline.recorder.shipper.link;

import io.causeline.recorder.base.HostAndPort;
import io.causeline.recorder.ring.Yielding;
import io.causeline.wire.protocol.Credentials;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.nio.channels.Selector;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Opens connections for a sender. Names are looked up and credentials read on other threads, since
 * both can block.
 */
public record Dialer(
    Selector selector,
    Executor lookUps,
    @Nullable CredentialsFolder credentials,
    Yielding yielding,
    UnaryOperator<InetSocketAddress> route) {

  /** What a look-up finds. */
  record Target(InetSocketAddress address, @Nullable Credentials credentials) {}

  /** Not a {@code CompletableFuture}: the agent can add its field only before that class loads. */
  Future<Target> lookUp(String monitor) {
    InetSocketAddress named = HostAndPort.address(monitor);
    FutureTask<Target> found =
        new FutureTask<>(
            () ->
                new Target(
                    route.apply(new InetSocketAddress(named.getHostString(), named.getPort())),
                    credentials == null ? null : credentials.current()));
    lookUps.execute(
        () -> {
          found.run();
          selector.wakeup();
        });
    return found;
  }

  /** Connects to the result of a look-up that is done. */
  FrameSocket connect(Future<Target> lookUp, Uplink owner) throws IOException {
    try {
      Target target = lookUp.get();
      return new FrameSocket(target.address(), target.credentials(), selector, owner, yielding);
    } catch (ExecutionException e) {
      Throwable cause = e.getCause();
      throw new ProtocolException(cause instanceof IOException ? cause.getMessage() : "" + cause);
    } catch (InterruptedException e) {
      throw new IOException("its name could not be looked up", e);
    }
  }
}
