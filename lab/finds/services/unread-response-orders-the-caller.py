#!/usr/bin/env python3
"""A dock calls `sendAsync`, never looks at the response, and releases at once. The server sends Pay.

So Pay never precedes Release. The dock's thread is held up for 60 ms inside `sendAsync`, as by a busy
machine, so that the response is back before that returns. NATURAL=1 leaves that to chance, in 4,000
calls. CONTROL=1 has the same delay, but the server answers 500 ms after its Pay.
"""

import os
import sys

sys.dont_write_bytecode = True
from harness.java import javac
from harness.program import Program
from harness.reports import reported
from harness.script import CONTROL, PORT, give_up
from harness.setups import programs

NATURAL = os.environ.get("NATURAL") == "1"
FLOWS = 4000 if NATURAL else 60
RULES = """
rule paid-first { when Dock sends Release(k: k) must be preceded by any sends Pay(k: k) within 5s }
rule not-paid-first { when Dock sends Release(k: k) must not be preceded by any sends Pay(k: k) within 5s }
"""
SOURCE = """
import com.sun.net.httpserver.HttpServer;
import java.net.*;
import java.net.http.*;
import java.util.concurrent.Executors;
import org.apache.pekko.actor.*;

public class Unread {
  public record Go(int k) {}
  public record Pay(int k) {}
  public record Release(int k) {}

  static final HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  static final java.util.concurrent.Executor pool = Executors.newCachedThreadPool();
  static final HttpClient slow = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).executor(task -> {
    pool.execute(task);
    try { Thread.sleep(Thread.currentThread().getName().startsWith("shop") ? 60 : 0); } catch (InterruptedException e) {}
  }).build();
  static final boolean NATURAL = "1".equals(System.getenv("NATURAL"));
  static int port;

  public static class Sink extends AbstractActor {
    public Receive createReceive() { return receiveBuilder().matchAny(m -> {}).build(); }
  }

  public static class Dock extends AbstractActor {
    public Receive createReceive() {
      return receiveBuilder().match(Go.class, go -> {
        (NATURAL ? client : slow).sendAsync(HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/" + go.k)).build(),
            HttpResponse.BodyHandlers.discarding());
        self().tell(new Release(go.k), null);
      }).match(Release.class, it -> System.out.println("released " + it.k + " " + System.currentTimeMillis())).build();
    }
  }

  public static void main(String[] args) throws Exception {
    port = Integer.parseInt(args[0]);
    var system = ActorSystem.create("shop");
    ActorRef bank = system.actorOf(Props.create(Sink.class));
    var server = HttpServer.create(new InetSocketAddress("127.0.0.1", port), 0);
    server.setExecutor(Executors.newCachedThreadPool());
    server.createContext("/", exchange -> {
      bank.tell(new Pay(Integer.parseInt(exchange.getRequestURI().getPath().substring(1))), null);
      try { Thread.sleep(Long.parseLong(args[2])); } catch (InterruptedException e) {}
      exchange.sendResponseHeaders(204, -1);
      exchange.close();
    });
    server.start();
    Thread.sleep(6000);
    for (int k = 0; k < Integer.parseInt(args[1]); k++) {
      system.actorOf(Props.create(Dock.class)).tell(new Go(k), null);
      Thread.sleep(NATURAL ? 5 : 80);
    }
  }
}
"""

with programs.ProgramRun(RULES, "Exit.java") as run:
    class_path = javac(
        programs.libraries(), run.work / "own", "-nowarn", run.file("Unread.java", SOURCE)
    )
    key = run.file("hash.key", os.urandom(32).hex())
    key.chmod(0o600)
    flag = run.agent_flag("shop")
    flag += ",link-hosts=127.0.0.1" + (
        "" if "hash-key" in flag or "credentials" in flag else f",hash-key={key}"
    )
    command = ["java", flag, "-Xmx300m", "-cp", class_path, "Unread"]
    run.programs.append(
        shop := Program("shop", [*command, PORT + 40, FLOWS, 500 * CONTROL], run.work / "shop.log")
    )
    shop.wait_for("released", FLOWS, 150)
    reports, gaps = run.settle()
    times = {k: int(at) / 1000 for k, at in map(str.split, shop.lines("released"))}

told, false = reported(reports, "paid-first"), reported(reports, "not-paid-first")
silent = [
    k
    for k in times
    if k not in told and not programs.under_gap(gaps, "paid-first", k, times[k], 0.2)
]
print(
    f"Of {FLOWS} races: {len(told)} reported, {len(silent)} missed with no gap, and {len(false)} false reports"
)
if not told:
    give_up("no race was reported")
sys.exit(1 if false or silent else 0)
