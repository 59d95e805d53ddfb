package io.causeline.recorder;

import io.causeline.wire.protocol.Credentials;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.Selector;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Opens connections for a sender. Names are looked up on other threads, since that can block. */
record Dialer(Selector selector, Executor lookUps, @Nullable Credentials credentials) {

  CompletableFuture<InetSocketAddress> lookUp(String monitor) {
    CompletableFuture<InetSocketAddress> found = new CompletableFuture<>();
    InetSocketAddress named = MonitorList.address(monitor);
    lookUps.execute(
        () -> {
          if (!found.isDone()) {
            found.complete(new InetSocketAddress(named.getHostString(), named.getPort()));
            selector.wakeup();
          }
        });
    return found;
  }

  Connection connect(InetSocketAddress address, Uplink owner) throws IOException {
    return new Connection(address, credentials, selector, owner);
  }
}
