package io.causeline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.cli.cluster.Home;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.w3c.dom.Element;
import org.w3c.dom.NodeList;

/** The gate around JUnit's tests, which share one actor. They run in turn, and then in parallel. */
@Timeout(180)
class GateTestsIT {
  private static final String TESTS =
      """
      import java.time.Duration;
      import org.apache.pekko.actor.*;
      import org.apache.pekko.pattern.Patterns;
      import org.junit.jupiter.api.*;
      import org.junit.platform.engine.discovery.DiscoverySelectors;
      import org.junit.platform.launcher.core.*;

      public class CartTest {
        public record Add(int quantity) {}
        public record Added(int quantity) {}
        public record Hurry(int id) {}
        public record Order(int id) {}
        public record Done(int id) {}
        public record Split(int id) {}
        public record Part(int id) {}

        public static class Cart extends AbstractActor {
          public Receive createReceive() {
            return receiveBuilder()
                .match(Add.class, add -> sender().tell(new Added(add.quantity()), self()))
                .match(Split.class, split -> self().tell(new Part(split.id()), self()))
                .matchAny(other -> {})
                .build();
          }
        }

        static ActorSystem system;
        static ActorRef cart;
        static volatile int splits;

        @BeforeAll static void start() {
          system = ActorSystem.create("shop", com.typesafe.config.ConfigFactory.defaultReference());
          cart = system.actorOf(Props.create(Cart.class, Cart::new));
          add(1);
        }

        @AfterAll static void stop() {
          system.terminate();
        }

        static void add(int quantity) {
          Patterns.ask(cart, new Add(quantity), Duration.ofMinutes(1)).toCompletableFuture().join();
        }

        @RepeatedTest(6) void addsFew() {
          add(2);
        }

        @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
        @Test void addsMany() {
          add(3);
          add(500);
        }

        @Test void addsManyInATask() {
          java.util.concurrent.CompletableFuture.runAsync(() -> add(600), system.dispatcher()).join();
        }

        @Test void waitsInVain() throws Exception {
          cart.tell(new Hurry(1), null);
          Thread.sleep(1000);
        }

        @Test void endsAnotherSystemAndWaits() throws Exception {
          ActorSystem other = ActorSystem.create("other", system.settings().config());
          cart.tell(new Hurry(2), null);
          add(2);
          other.terminate();
          Thread.sleep(1000);
        }

        @Test void leavesAfterOneOfTwo() {
          cart.tell(new Split(++splits), null);
          add(2);
        }

        @Test void leavesAtOnce() {
          cart.tell(new Order(1), null);
        }

        public static void main(String[] arguments) {
          for (String inParallel : new String[] {"false", "true"}) {
            LauncherFactory.create().execute(LauncherDiscoveryRequestBuilder.request()
                .configurationParameter("junit.jupiter.execution.parallel.enabled", inParallel)
                .configurationParameter("junit.jupiter.execution.parallel.mode.default", "concurrent")
                .selectors(DiscoverySelectors.selectClass(CartTest.class)).build());
          }
        }
      }
      """;

  private static final String RULES =
      """
      rule few { never Cart sends Added(quantity: q) where q > 100 }
      rule quick { when Cart receives Hurry(id: i) must cause Cart sends Done(id: i) within 200ms }
      rule done { when Cart receives Order(id: i) must cause Cart sends Done(id: i) within 8s }
      rule both { when Cart receives Split(id: i) must cause 2 of Cart sends Part(id: i) within 8s }
      """;

  private static final String NOT_JUDGED =
      "4 windows not judged; let the tests wait, or give --allow-not-judged";

  @TempDir Path dir;

  @Test
  void itNamesTheTestsThatBrokeRulesAndTellsThemFromATeardown() throws Exception {
    Path xml = dir.resolve("results/gate.xml");
    Packaged.Result result =
        Packaged.run(
            "gate",
            "--junit-xml",
            xml,
            "--rules",
            Files.writeString(dir.resolve("cart.rules"), RULES),
            "--",
            Home.java(),
            "-XX:ActiveProcessorCount=4",
            "-cp",
            "target/causeline/demo/causeline-dispatch.jar" + File.pathSeparator + junit(),
            Files.writeString(dir.resolve("CartTest.java"), TESTS));

    assertThat(result.out().lines().dropWhile(line -> !line.startsWith("NOT JUDGED")))
        .as(result.out() + result.err())
        .containsExactlyInAnyOrder(
            "NOT JUDGED: the end of CartTest.leavesAtOnce cut short 2 windows of done",
            "NOT JUDGED: the end of CartTest.leavesAfterOneOfTwo cut short 2 windows of both",
            "FAILED: " + NOT_JUDGED,
            "FAILED: 8 violations",
            "  CartTest.endsAnotherSystemAndWaits broke quick 2 times",
            "  CartTest.addsMany broke few 2 times",
            "  CartTest.addsManyInATask broke few 2 times",
            "  CartTest.waitsInVain broke quick 2 times");
    assertThat(casesIn(xml))
        .containsExactlyInAnyOrder(
            "CartTest addsMany [few] failure",
            "CartTest addsManyInATask [few] failure",
            "CartTest waitsInVain [quick] failure",
            "CartTest leavesAtOnce [done] skipped",
            "CartTest endsAnotherSystemAndWaits [quick] failure",
            "CartTest leavesAfterOneOfTwo [both] skipped",
            "causeline " + NOT_JUDGED + " failure",
            "causeline both skipped",
            "causeline done skipped");
  }

  private static String junit() {
    return Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
        .filter(jar -> jar.matches(".*/(junit-(jupiter|platform)|opentest4j|apiguardian)[^/]*"))
        .collect(Collectors.joining(File.pathSeparator));
  }

  private static List<String> casesIn(Path xml) throws Exception {
    NodeList all =
        DocumentBuilderFactory.newInstance()
            .newDocumentBuilder()
            .parse(xml.toFile())
            .getElementsByTagName("testcase");
    List<String> cases = new ArrayList<>();
    for (int at = 0; at < all.getLength(); at++) {
      Element one = (Element) all.item(at);
      String outcome = one.hasChildNodes() ? one.getFirstChild().getNodeName() : "passed";
      cases.add(String.join(" ", one.getAttribute("classname"), one.getAttribute("name"), outcome));
    }
    return cases;
  }
}
