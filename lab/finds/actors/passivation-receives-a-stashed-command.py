#!/usr/bin/env python3
"""An event-sourced order is passivated during a write. It then stashes the Release that has waited,
and stops. So Release is never handled, and the order never sends one.

CONTROL=1 passivates it a second later, when Release already lies in the stash.
"""

import sys

sys.dont_write_bytecode = True
from harness.java import javac
from harness.program import Program
from harness.reports import reported
from harness.script import CONTROL, PORT, give_up
from harness.setups import programs

FLOWS = 20
RULES = """
rule handled { when Desk sends Release(k: k) must cause Order receives Release(k: k) within 4s }
rule unreceived { never Order receives Release(k: k) }
rule unsent { never Order sends Release(k: k) }
"""
SOURCE = '''
import com.typesafe.config.ConfigFactory;
import java.time.Duration;
import org.apache.pekko.actor.*;
import org.apache.pekko.actor.typed.PostStop;
import org.apache.pekko.actor.typed.javadsl.*;
import org.apache.pekko.cluster.Cluster;
import org.apache.pekko.cluster.sharding.typed.javadsl.*;
import org.apache.pekko.persistence.typed.PersistenceId;
import org.apache.pekko.persistence.typed.javadsl.*;

public class Orders {
  public record Go(int k) {}
  public record Open(int k) {}
  public record Release(int k) {}

  static final EntityTypeKey<Object> ORDER = EntityTypeKey.create(Object.class, "Order");

  public static class Order extends EventSourcedBehavior<Object, String, String> {
    final Runnable passivate;

    Order(String id, Runnable passivate) {
      super(PersistenceId.ofUniqueId(id));
      this.passivate = passivate;
    }

    public String emptyState() { return "unpaid"; }

    public EventHandler<String, String> eventHandler() { return (state, event) -> state; }

    public SignalHandler<String> signalHandler() {
      return newSignalHandlerBuilder().onSignal(PostStop.instance(), state -> System.out.println("stopped")).build();
    }

    public CommandHandler<Object, String, String> commandHandler() {
      return (state, command) -> {
        if (command instanceof Release release) {
          System.out.println("stashed " + release.k + " " + System.currentTimeMillis());
          return Effect().stash(); // Until it is paid.
        }
        passivate.run();
        return Effect().persist("opened");
      };
    }
  }

  public static class Desk extends AbstractActor {
    public Receive createReceive() {
      return receiveBuilder().match(Go.class, go -> {
        var order = ClusterSharding.get(Adapter.toTyped(getContext().getSystem())).entityRefFor(ORDER, "" + go.k);
        order.tell(new Open(go.k));
        order.tell(new Release(go.k));
      }).build();
    }
  }

  /** A write takes 300 ms. */
  public static class Slow extends org.apache.pekko.persistence.journal.inmem.InmemJournal {
    public Slow(com.typesafe.config.Config config) { super(config); }

    public scala.concurrent.Future<scala.collection.immutable.Seq<scala.util.Try<scala.runtime.BoxedUnit>>> asyncWriteMessages(
        scala.collection.immutable.Seq<org.apache.pekko.persistence.AtomicWrite> writes) {
      try { Thread.sleep(300); } catch (InterruptedException e) {}
      return super.asyncWriteMessages(writes);
    }
  }

  public static void main(String[] args) throws Exception {
    var system = ActorSystem.create("shop", ConfigFactory.parseString("""
        pekko.actor.provider = cluster
        pekko.remote.artery.canonical { hostname = "127.0.0.1", port = %s }
        pekko.persistence.journal { plugin = pekko.persistence.journal.inmem, inmem.class = "Orders$Slow" }
        """.formatted(args[0])).withFallback(ConfigFactory.load()));
    Cluster.get(system).join(Cluster.get(system).selfAddress());
    ClusterSharding.get(Adapter.toTyped(system)).init(Entity.of(ORDER, entity -> Behaviors.setup(context ->
        new Order(entity.getEntityId(), () -> context.scheduleOnce(Duration.ofMillis(Long.parseLong(args[2])),
            entity.getShard(), new ClusterSharding.Passivate<>(context.getSelf()))))));
    Thread.sleep(8000);
    for (int k = 0; k < Integer.parseInt(args[1]); k++) {
      system.actorOf(Props.create(Desk.class)).tell(new Go(k), null);
      Thread.sleep(400);
    }
  }
}
'''

with programs.ProgramRun(RULES, "Exit.java") as run:
    class_path = javac(
        programs.libraries(), run.work / "own", "-nowarn", run.file("Orders.java", SOURCE)
    )
    command = [
        "java",
        run.agent_flag("shop"),
        "-Xmx300m",
        "-XX:TieredStopAtLevel=1",
        "-cp",
        class_path,
        "Orders",
    ]
    run.programs.append(
        shop := Program(
            "shop", [*command, PORT + 40, FLOWS, 1500 if CONTROL else 1], run.work / "shop.log"
        )
    )
    shop.wait_for("stopped", FLOWS)
    reports, gaps = run.settle(8)
    times = {k: int(at) / 1000 for k, at in map(str.split, shop.lines("stashed"))}

if len(times) < FLOWS:
    give_up("not every Release was stashed")
told = reported(reports, "handled")
silent = [
    k for k in times if k not in told and not programs.under_gap(gaps, "handled", k, times[k], 1)
]
false = [it for it in reports if it["rule"] != "handled"]
print(
    f"Of {FLOWS} lost commands: {len(told)} reported, {len(silent)} missed with no gap, and {len(false)} false reports"
)
for report in false[:2]:
    print(report["summary"], report.get("assumptions"))
sys.exit(1 if false or silent else 0)
