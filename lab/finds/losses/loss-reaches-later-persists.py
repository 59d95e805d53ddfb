#!/usr/bin/env python3
"""The agent's process is killed once, while writes are under way. Each key has its own actor and
one write of a second. Triggers from 8 s after the loss's end should all be checked.

CONTROL=1 has the same kill, but no write is under way at the time.
"""

import signal
import sys
import time

sys.dont_write_bytecode = True
from harness.java import javac
from harness.processes import send_signal
from harness.program import Program
from harness.script import CONTROL, give_up, instant
from harness.setups import programs

RULES = """
rule quiet { when Book persists Saved(k: k) must not be followed by Book sends Oops(k: k) within 2s }
rule twin { when Book sends Told(k: k) must not be followed by Book sends Oops(k: k) within 2s }
"""
SOURCE = """
import com.typesafe.config.*;
import java.util.concurrent.*;
import org.apache.pekko.actor.*;
import org.apache.pekko.persistence.*;

public class Books {
  public record Save(int k) {}
  public record Saved(int k) implements java.io.Serializable {}
  public record Told(int k) {}
  public record Oops(int k) {}

  public static class Book extends AbstractPersistentActor {
    public String persistenceId() { return self().path().name(); }
    public Receive createReceiveRecover() { return receiveBuilder().matchAny(m -> {}).build(); }
    public Receive createReceive() {
      return receiveBuilder().match(Save.class, m -> persist(new Saved(m.k), e -> {
        System.out.println("saved " + m.k + " " + System.currentTimeMillis());
        self().tell(new Told(m.k), null);
      })).matchAny(m -> {}).build();
    }
  }

  public static class Slow extends org.apache.pekko.persistence.journal.inmem.InmemJournal {
    public Slow(Config config) { super(config); }

    public scala.concurrent.Future<scala.collection.immutable.Seq<scala.util.Try<scala.runtime.BoxedUnit>>> asyncWriteMessages(
        scala.collection.immutable.Seq<AtomicWrite> writes) {
      var done = super.asyncWriteMessages(writes);
      return org.apache.pekko.pattern.Patterns.after(scala.concurrent.duration.FiniteDuration.apply(1, TimeUnit.SECONDS),
          context().system().scheduler(), context().dispatcher(), (Callable<scala.concurrent.Future<scala.collection.immutable.Seq<scala.util.Try<scala.runtime.BoxedUnit>>>>) () -> done);
    }
  }

  public static void main(String[] args) throws Exception {
    var system = ActorSystem.create("shop", ConfigFactory.parseString(
        "pekko.persistence.journal { plugin = pekko.persistence.journal.inmem, inmem.class = \\"Books$Slow\\" }").withFallback(ConfigFactory.load()));
    System.out.println("ready");
    for (var input = new java.util.Scanner(System.in); input.hasNext(); ) {
      int k = input.nextInt();
      system.actorOf(Props.create(Book.class), "b" + k).tell(new Save(k), null);
    }
  }
}
"""

with programs.ProgramRun(RULES, "Exit.java") as run:
    class_path = javac(
        programs.libraries(), run.work / "own", "-nowarn", run.file("Books.java", SOURCE)
    )
    command = [
        "java",
        run.agent_flag("shop"),
        "-Xmx300m",
        "-XX:TieredStopAtLevel=1",
        "-cp",
        class_path,
        "Books",
    ]
    run.programs.append(shop := Program("shop", command, run.work / "shop.log"))
    shop.wait_for("ready")
    time.sleep(3)
    for k in range(180):
        if k == 20:
            time.sleep(3 * CONTROL)
            send_signal(shop.agent_pid(), signal.SIGKILL)
            time.sleep(5 * CONTROL)
        shop.tell(str(k))
        time.sleep(0.2)
    reports, gaps = run.settle(5)
    times = {k: int(at) / 1000 for k, at in map(str.split, shop.lines("saved"))}

ends = [instant(it["to"]) for it in gaps if it.get("nodes") and it["to"] and not it.get("keys")]
if not ends:
    give_up("the loss has no closed gap")
gaps = [it for it in gaps if it["cause"] != "behind"]
later = {k: at for k, at in times.items() if at > max(ends) + 8}
left = {
    rule: [at - max(ends) for k, at in later.items() if programs.under_gap(gaps, rule, k, at, 0.1)]
    for rule in ("quiet", "twin")
}
print(
    f"Of {len(later)} later triggers:",
    *(
        f"{len(it)} of {rule} are unchecked, until {max(it, default=0):.0f} s after the loss."
        for rule, it in left.items()
    ),
)
sys.exit(1 if left["quiet"] else 0)
