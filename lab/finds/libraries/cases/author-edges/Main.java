package app;
import static app.Kit.*;
import java.time.Duration;
import java.util.*;
import java.util.function.Supplier;
import org.apache.pekko.actor.typed.*;
import org.apache.pekko.actor.typed.javadsl.*;
import org.apache.pekko.japi.function.Function;

/** Each behavior is written in Till. Helper only lends it parts. */
public class Main {
  interface Cmd {}
  record Ping(String k) implements Cmd {}
  enum Stop implements Cmd { NOW }

  static class Helper {
    static Behavior<Cmd> handle(Ping ping) { return Behaviors.same(); }
    static BehaviorBuilder<Cmd> common() { return Behaviors.receive(Cmd.class).onMessageEquals(Stop.NOW, () -> Behaviors.stopped()); }
    static BehaviorBuilder<Cmd> signals() { return Behaviors.receive(Cmd.class).onSignal(PostStop.class, s -> Behaviors.same()); }
    static Behavior<Cmd> supervised(Behavior<Cmd> b) { return Behaviors.supervise(b).onFailure(SupervisorStrategy.restart()); }
    static Behavior<Cmd> finish(BehaviorBuilder<Cmd> b) { return b.onAnyMessage(m -> Behaviors.unhandled()).build(); }
    static Behavior<Cmd> of(Function<Ping, Behavior<Cmd>> f) { return Behaviors.receive(Cmd.class).onMessage(Ping.class, f).build(); }
    static Map<String, String> mdc(Cmd c) { return Map.of(); }
    static final Function<Cmd, Map<String, String>> MDC = c -> Map.of();
  }

  static class Till {
    static BehaviorBuilder<Cmd> b() { return Behaviors.receive(Cmd.class).onMessage(Ping.class, p -> Behaviors.same()); }
    static Map<String, Supplier<Behavior<Cmd>>> ways(ActorRef<Cmd> tap) {
      Map<String, Supplier<Behavior<Cmd>>> w = new LinkedHashMap<>();
      w.put("plain", () -> b().build());
      w.put("reference", () -> Behaviors.receive(Cmd.class).onMessage(Ping.class, Helper::handle).build());
      w.put("any", () -> Behaviors.receive(Cmd.class).onAnyMessage(m -> Behaviors.same()).build());
      w.put("common", () -> Helper.common().onMessage(Ping.class, p -> Behaviors.same()).build());
      w.put("signals", () -> Helper.signals().onMessage(Ping.class, p -> Behaviors.same()).build());
      w.put("finished", () -> Helper.finish(b()));
      w.put("lent", () -> Helper.of(p -> Behaviors.same()));
      w.put("supervised", () -> Helper.supervised(b().build()));
      w.put("logged", () -> Behaviors.logMessages(b().build()));
      w.put("mdc", () -> Behaviors.withMdc(Cmd.class, Helper.MDC, b().build()));
      w.put("monitored", () -> Behaviors.monitor(Cmd.class, tap, b().build()));
      w.put("timers", () -> Behaviors.withTimers(t -> b().build()));
      w.put("stash", () -> Behaviors.withStash(5, s -> b().build()));
      w.put("transformed", () -> Behaviors.transformMessages(Cmd.class, b().build(), pf -> pf.matchAny(m -> m)));
      w.put("created", () -> BehaviorBuilder.<Cmd>create().onMessage(Ping.class, p -> true, p -> Behaviors.same()).build());
      w.put("anonymous", () -> Behaviors.receive(Cmd.class).onMessage(Ping.class, new Function<Ping, Behavior<Cmd>>() { public Behavior<Cmd> apply(Ping p) { return Behaviors.same(); } }).build());
      w.put("pooled", () -> Routers.pool(2, Helper.supervised(b().build())));
      w.put("pooledlent", () -> Routers.pool(2, Helper.finish(b())));
      return w;
    }
  }

  public static void main(String[] args) {
    var system = system("");
    var ways = Till.ways(Adapter.toTyped(sink(system)));
    for (int i = 0; i < 2; i++) for (var way : ways.entrySet()) {
      String k = way.getKey() + "-" + i;
      if (way.getKey().equals("monitored")) continue;
      Adapter.spawn(system, way.getValue().get(), k).tell(new Ping(k));
      violatedIf(false, "received", k); violatedIf(false, "not-a-helper", k);
      sleep(30);
    }
    sleep(3000);
    end(system);
  }
}
