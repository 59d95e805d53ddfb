package io.causeline.ledger.security;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;

/** Looks up monitors' names, and goes by the last answer while the name servers give none. */
public final class KnownAddresses {
  /** All of a monitor's connections share it, since those for elections are made only then. */
  public static final KnownAddresses OF_THIS_PROCESS = new KnownAddresses(KnownAddresses::ask);

  private static final long PATIENCE_MILLIS = 50;

  private final Function<String, List<InetAddress>> nameServers;
  private final Map<InetSocketAddress, List<InetSocketAddress>> known = new HashMap<>();

  private final Map<InetSocketAddress, LookUp> lookUps = new HashMap<>();

  private record LookUp(CompletableFuture<Void> done, CompletableFuture<Void> doneOrSlow) {}

  KnownAddresses(Function<String, List<InetAddress>> nameServers) {
    this.nameServers = nameServers;
  }

  /** It is empty if none is known. It waits long only for a name that has had no address yet. */
  public List<InetSocketAddress> of(String host, int port) {
    var name = InetSocketAddress.createUnresolved(host, port);
    LookUp lookUp = lookUp(name);
    (last(name).isEmpty() ? lookUp.done : lookUp.doneOrSlow).join();
    return last(name);
  }

  private synchronized List<InetSocketAddress> last(InetSocketAddress name) {
    return known.getOrDefault(name, List.of());
  }

  private synchronized LookUp lookUp(InetSocketAddress name) {
    LookUp lookUp = lookUps.get(name);
    if (lookUp == null || lookUp.done.isDone()) {
      CompletableFuture<Void> done =
          CompletableFuture.runAsync(
              () -> note(name, nameServers.apply(name.getHostString())), KnownAddresses::start);
      lookUp =
          new LookUp(
              done, done.copy().completeOnTimeout(null, PATIENCE_MILLIS, TimeUnit.MILLISECONDS));
      lookUps.put(name, lookUp);
    }
    return lookUp;
  }

  private synchronized void note(InetSocketAddress name, List<InetAddress> answer) {
    List<InetSocketAddress> found =
        answer.stream().map(it -> new InetSocketAddress(it, name.getPort())).toList();
    if (!found.isEmpty()) {
      // A monitor that has moved to an absent one's address must not get that one's messages.
      known.values().removeIf(others -> !Collections.disjoint(others, found));
      known.put(name, found);
    }
  }

  private static void start(Runnable lookUp) {
    Thread thread = new Thread(lookUp, "name-look-up");
    thread.setDaemon(true);
    thread.start();
  }

  private static List<InetAddress> ask(String host) {
    try {
      return Stream.of(InetAddress.getAllByName(host)).toList();
    } catch (UnknownHostException noAnswer) {
      return List.of();
    }
  }
}
