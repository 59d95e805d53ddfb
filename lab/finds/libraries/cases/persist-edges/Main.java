package app;
import static app.Kit.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import org.apache.pekko.actor.*;
import org.apache.pekko.actor.typed.*;
import org.apache.pekko.actor.typed.javadsl.*;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.Props;
import org.apache.pekko.persistence.AbstractPersistentActor;
import org.apache.pekko.persistence.typed.*;
import org.apache.pekko.persistence.typed.javadsl.*;

/** Which sends a write causes, and which only follow it. */
public class Main {
  record Cmd(String k, String way) {}
  record Say(String k) {}
  record Ev(String k) implements java.io.Serializable {}
  record Out(String k) {}
  static ActorRef book;
  static void out(String k) { book.tell(new Out(k), ActorRef.noSender()); }

  static class Typed extends EventSourcedBehavior<Object, Ev, String> {
    final org.apache.pekko.actor.typed.javadsl.ActorContext<Object> context; final String id;
    Typed(String id, org.apache.pekko.actor.typed.javadsl.ActorContext<Object> c) { super(PersistenceId.ofUniqueId(id)); context = c; this.id = id; }
    public String emptyState() { return ""; }
    public EventHandler<String, Ev> eventHandler() { return (s, e) -> e.k(); }
    public boolean shouldSnapshot(String s, Ev e, long n) { return e.k().contains("snap"); }
    public Set<String> tagsFor(Ev e) { return e.k().contains("tag") ? Set.of("t") : Set.of(); }
    public SignalHandler<String> signalHandler() {
      return newSignalHandlerBuilder().onSignal(PostStop.instance(), s -> { if (id.startsWith("stop")) out(id); }).build();
    }
    public CommandHandler<Object, Ev, String> commandHandler() {
      return (state, m) -> {
        if (m instanceof Say say) {
          if (state.isEmpty() && id.startsWith("unstash")) return Effect().stash();
          out(say.k());
          return Effect().none();
        }
        Cmd c = (Cmd) m; String k = c.k();
        var write = Effect().persist(new Ev(k));
        return switch (c.way()) {
          case "plain", "snap", "tag" -> write.thenRun(() -> out(k));
          case "second" -> write.thenRun(() -> {}).thenRun(() -> out(k));
          case "future" -> write.thenRun(() -> CompletableFuture.runAsync(() -> out(k)));
          case "timer" -> write.thenRun(() -> context.scheduleOnce(Duration.ofMillis(20), context.getSelf(), new Say(k)));
          case "self", "snapself" -> write.thenRun(() -> context.getSelf().tell(new Say(k)));
          case "unstash", "unstashsnap" -> write.thenRun(() -> {}).thenUnstashAll();
          case "early" -> { out(k); yield write; }
          case "earlyself", "snapearlyself" -> { context.getSelf().tell(new Say(k)); yield write.thenRun(() -> book.tell("x", ActorRef.noSender())); }
          case "stop" -> write.thenStop();
          default -> write;
        };
      };
    }
  }

  static class Classic extends AbstractPersistentActor {
    final String id; boolean open;
    Classic(String id) { this.id = id; }
    public String persistenceId() { return id; }
    public org.apache.pekko.actor.AbstractActor.Receive createReceiveRecover() { return receiveBuilder().matchAny(x -> {}).build(); }
    public org.apache.pekko.actor.AbstractActor.Receive createReceive() {
      return receiveBuilder().match(Say.class, s -> { if (id.startsWith("cunstash") && !open) stash(); else out(s.k()); }).match(Cmd.class, c -> {
        String k = c.k(); Ev e = new Ev(k), other = new Ev("other-" + k);
        switch (c.way()) {
          case "casync" -> persistAsync(e, x -> out(k));
          case "cnested" -> persist(e, x -> persist(other, y -> out(k)));
          case "cnestedasync" -> persistAsync(e, x -> persistAsync(other, y -> out(k)));
          case "cnesteddefer" -> persist(e, x -> defer("d", y -> out(k)));
          case "csibling" -> { persist(e, x -> {}); persist(other, y -> out(k)); }
          case "csiblingasync" -> { persistAsync(e, x -> {}); persistAsync(other, y -> out(k)); }
          case "call" -> persistAll(List.of(e, other), x -> { if (x != e) out(k); });
          case "callfirst" -> persistAll(List.of(other, e), x -> { if (x == e) out(k); });
          case "cunstash" -> persist(e, x -> { open = true; unstashAll(); });
          case "cduring" -> { getSelf().tell(new Say(k), getSelf()); persist(e, x -> {}); }
          default -> throw new IllegalStateException();
        }
        if (c.way().matches("cnested(async)?")) reports("causes", "other-" + k, 1);
        if (c.way().matches("csibling.*|call.*")) reports("causes", "other-" + k, 1);
      }).build();
    }
  }

  public static void main(String[] args) throws Exception {
    ActorSystem system = system("pekko.persistence.journal.plugin = pekko.persistence.journal.inmem\npekko.actor.allow-java-serialization = on\n"
        + "pekko.persistence.snapshot-store.plugin = pekko.persistence.snapshot-store.local\npekko.persistence.snapshot-store.local.dir = \"" + System.getProperty("work") + "\"");
    book = sink(system);
    var yes = List.of("plain", "snap", "tag", "second", "future", "timer", "self", "snapself", "stop", "casync", "cnested", "cnestedasync", "cnesteddefer", "callfirst");
    var no = List.of("unstash", "unstashsnap", "early", "earlyself", "snapearlyself", "later", "csibling", "csiblingasync", "call", "cunstash", "cduring");
    var all = new ArrayList<>(yes); all.addAll(no);
    for (int i = 0; i < 3; i++) for (String way : all) {
      String k = way + "-" + i;
      ActorRef actor = way.startsWith("c") ? system.actorOf(Props.create(Classic.class, () -> new Classic(k)))
          : Adapter.toClassic(Adapter.spawn(system, Behaviors.setup(c -> new Typed(k, c)), k));
      if (way.contains("unstash")) actor.tell(new Say(k), ActorRef.noSender());
      actor.tell(new Cmd(k, way), ActorRef.noSender());
      if (way.equals("later")) actor.tell(new Say(k), ActorRef.noSender());
      violatedIf(no.contains(way), "caused", k); violatedIf(no.contains(way), "causes", k); violatedIf(yes.contains(way), "not-caused", k);
      sleep(40);
    }
    sleep(3500);
    end(system);
  }
}
