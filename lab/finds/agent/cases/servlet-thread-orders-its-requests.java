package app;

import jakarta.servlet.http.HttpServlet;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.net.Socket;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.Executors;
import org.apache.catalina.connector.Connector;
import org.apache.catalina.startup.Tomcat;
import org.apache.pekko.actor.AbstractActor;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.Props;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.util.Callback;

/** Each request asks an actor and waits, as a Spring controller does. Both servers have their default pools. */
final class Main {
  record Capture(String k) {}

  record Ack(String k) {}

  record Release(String k) {}

  static final class Payment extends AbstractActor {
    public Receive createReceive() {
      return receiveBuilder()
          .match(Capture.class, it -> getSender().tell(new Ack(it.k()), getSelf()))
          .build();
    }
  }

  static final boolean CONTROL = "1".equals(System.getenv("CONTROL"));
  static final int PORT = Integer.parseInt(System.getenv("PORT"));
  static ActorSystem system;

  /** No actor serves two requests, so nothing but the thread is shared. */
  static void serve(String action, String k) {
    if (!action.equals("release")) {
      Support.ask(system.actorOf(Props.create(Payment.class, Payment::new)), new Capture(k));
    }
    if (!action.equals("capture")) {
      Support.sink(system).tell(new Release(k), ActorRef.noSender());
    }
  }

  static void tomcat(int port) throws Exception {
    Tomcat tomcat = new Tomcat();
    tomcat.setBaseDir(java.nio.file.Path.of(System.getProperty("java.class.path").split(":")[0]).resolveSibling("tomcat").toString());
    Connector connector = new Connector();
    connector.setPort(port);
    connector.setProperty("address", "127.0.0.1");
    if (CONTROL) {
      connector.getProtocolHandler().setExecutor(Executors.newFixedThreadPool(10));
    }
    tomcat.setConnector(connector);
    var context = tomcat.addContext("", null);
    Tomcat.addServlet(
        context,
        "orders",
        new HttpServlet() {
          protected void doGet(HttpServletRequest request, HttpServletResponse response) {
            serve(request.getParameter("do"), request.getParameter("k"));
          }
        });
    context.addServletMappingDecoded("/*", "orders");
    tomcat.start();
  }

  static void jetty(int port) throws Exception {
    Server server = new Server(new InetSocketAddress("127.0.0.1", port));
    server.setHandler(
        new Handler.Abstract() {
          public boolean handle(Request request, Response response, Callback done) {
            var query = Request.extractQueryParameters(request);
            serve(query.getValue("do"), query.getValue("k"));
            done.succeeded();
            return true;
          }
        });
    server.start();
  }

  /** A plain socket, so that the agent sees no call. */
  static void get(int port, String action, String k) throws Exception {
    try (Socket socket = new Socket("127.0.0.1", port)) {
      String request = "GET /?do=%s&k=%s HTTP/1.0\r\n\r\n".formatted(action, k);
      socket.getOutputStream().write(request.getBytes(StandardCharsets.US_ASCII));
      String answer = new String(socket.getInputStream().readAllBytes(), StandardCharsets.US_ASCII);
      if (!answer.contains(" 200")) {
        throw new IllegalStateException(answer);
      }
    }
  }

  static void drive(String server, int port) throws Exception {
    for (int i = 1; i <= 30; i++) {
      String k = server + "-order/" + i;
      get(port, "order", k);
      Support.violatedIf(false, "paid-cause", k);
      Support.violatedIf(false, "own-payment", k);
    }
    for (int i = 1; i <= 30; i++) {
      get(port, "capture", server + "-apart/" + i);
    }
    for (int i = 1; i <= 30; i++) {
      String k = server + "-apart/" + i;
      get(port, "release", k);
      Support.violatedIf(true, "paid-cause", k);
      Support.violatedIf(true, "paid", k);
      Support.violatedIf(false, "own-payment", k);
    }
  }

  public static void main(String[] arguments) throws Exception {
    system = Support.system("");
    tomcat(PORT + 8);
    drive("tomcat", PORT + 8);
    if (!CONTROL) {
      jetty(PORT + 9);
      drive("jetty", PORT + 9);
    }
    Support.end(system);
  }
}
