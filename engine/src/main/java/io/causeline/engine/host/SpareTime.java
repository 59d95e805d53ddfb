package io.causeline.engine.host;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Paces work that checking must never wait for. Both methods throw {@link
 * java.util.concurrent.CancellationException} once nobody wants that work any more.
 */
public interface SpareTime {
  /** Is called between two short pieces of work, and returns when the next may be done. */
  void awaitTurn();

  /** Waits for what another thread of this monitor was asked to do. */
  <T> @Nullable T await(CompletableFuture<@Nullable T> result);
}
