package io.causeline.monitor.net;

import static java.util.stream.Collectors.toSet;

import io.causeline.wire.protocol.LocalUser;
import io.causeline.wire.protocol.LocalUser.Accepted;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.stream.Stream;

/**
 * Finds the users of all the connections that wait, in one reading of the kernel's tables. That
 * takes tens of milliseconds, so with one for each, a crowd of agents would give up and come again
 * faster than it was served.
 */
final class ClientLookUps {
  /** {@link LocalUser#usersOfClients}, but for tests. */
  interface Tables {
    Map<Accepted, Long> read(Set<Accepted> connections) throws IOException;
  }

  private record Waiting(Accepted connection, CompletableFuture<Map<Accepted, Long>> users) {}

  private final Executor thread;
  private final Tables tables;
  private final Queue<Waiting> waiting = new ConcurrentLinkedQueue<>();

  ClientLookUps(Executor thread, Tables tables) {
    this.thread = thread;
    this.tables = tables;
  }

  /** Gives a reading that began after this call. Any thread may call it. */
  CompletableFuture<Map<Accepted, Long>> usersWith(Accepted connection) {
    var users = new CompletableFuture<Map<Accepted, Long>>();
    waiting.add(new Waiting(connection, users));
    thread.execute(this::serveAll);
    return users;
  }

  private void serveAll() {
    List<Waiting> all = Stream.generate(waiting::poll).takeWhile(Objects::nonNull).toList();
    if (all.isEmpty()) {
      return;
    }
    try {
      Map<Accepted, Long> users =
          tables.read(all.stream().map(Waiting::connection).collect(toSet()));
      all.forEach(it -> it.users.complete(users));
    } catch (IOException e) {
      all.forEach(it -> it.users.completeExceptionally(e));
    }
  }
}
