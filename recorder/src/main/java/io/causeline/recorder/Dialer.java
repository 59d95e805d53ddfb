package io.causeline.recorder;

import io.causeline.wire.protocol.Credentials;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.Selector;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/** Opens connections for a sender. Names are looked up on other threads, since that can block. */
record Dialer(Selector selector, Executor lookUps, @Nullable Credentials credentials) {

  /** Not a {@code CompletableFuture}: the agent can add its field only before that class loads. */
  Future<InetSocketAddress> lookUp(String monitor) {
    InetSocketAddress named = MonitorList.address(monitor);
    FutureTask<InetSocketAddress> found =
        new FutureTask<>(() -> new InetSocketAddress(named.getHostString(), named.getPort()));
    lookUps.execute(
        () -> {
          found.run();
          selector.wakeup();
        });
    return found;
  }

  /** Connects to the result of a look-up that is done. */
  Connection connect(Future<InetSocketAddress> lookUp, Uplink owner) throws IOException {
    try {
      return new Connection(lookUp.get(), credentials, selector, owner);
    } catch (ExecutionException | InterruptedException e) {
      throw new IOException("its name could not be looked up", e);
    }
  }
}
