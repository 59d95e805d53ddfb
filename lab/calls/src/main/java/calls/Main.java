package calls;

import com.typesafe.config.ConfigFactory;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.pekko.actor.ActorSystem;

/**
 * One service. It serves from its first port on, and calls servers from its second. A flow's key is
 * a pair of client and server, what to do, and a number, joined by dots.
 */
public final class Main {
  private final ActorSystem system;
  private final Actors actors;
  private final int calledPort;
  private final Map<String, Endpoint> clients = new ConcurrentHashMap<>();

  private Main(ActorSystem system, int calledPort) {
    this.system = system;
    this.calledPort = calledPort;
    actors = new Actors(system);
  }

  public static void main(String[] args) throws IOException {
    String settings = "pekko.loglevel = ERROR, pekko.http.server.preview.enable-http2 = on";
    var system = ActorSystem.create(args[0], ConfigFactory.parseString(settings));
    if (args[0].equals("sources")) {
      var sources = new Sources(system);
      for (int at = 1; at < args.length; at++) {
        sources.run(args[at]);
      }
    } else {
      new Main(system, Integer.parseInt(args[2])).serve(args[0], Integer.parseInt(args[1]));
    }
    System.out.println("ready");
  }

  private void serve(String service, int port) throws IOException {
    switch (service) {
      case "third-party" -> Servers.all(system, port, key -> actors.after(10, key));
      case "payments" -> Servers.all(system, port, this::capture);
      case "shop" -> Servers.pekko(system, port, this::shop);
      default -> throw new IllegalArgumentException(service);
    }
  }

  /** In the race, the answer waits for a timer and not for the ack. */
  private CompletionStage<String> capture(String key) {
    var ack = actors.pay(key, Actors.NOBODY, Actors.NOBODY);
    return key.contains(".race.") ? actors.after(20, key) : ack;
  }

  private CompletionStage<String> shop(String request) {
    String key = request.substring(request.indexOf('_') + 1);
    Endpoint other = clients.computeIfAbsent(key.split("\\.")[0], this::client);
    return switch (request.split("_")[0]) {
      case "ship" -> actors.ship(key, other);
      case "pay" -> actors.pay(key, other, Actors.NOBODY);
      case "payAndNotify" -> actors.pay(key, other, other);
      case "order" -> order(key, other, Actors.NOBODY);
      case "orderAndNotify" -> order(key, other, other);
      default -> throw new IllegalArgumentException(request);
    };
  }

  private CompletionStage<String> order(String key, Endpoint carrier, Endpoint notified) {
    actors.ship(key, carrier);
    return actors.pay(key, Actors.NOBODY, notified);
  }

  private Endpoint client(String pair) {
    return pair.equals("timer")
        ? key -> actors.after(10, key)
        : Clients.of(pair, system, calledPort, this::capture);
  }
}
