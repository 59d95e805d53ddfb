package calls;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.pekko.http.javadsl.server.Directives.complete;
import static org.apache.pekko.http.javadsl.server.Directives.onSuccess;
import static org.apache.pekko.http.javadsl.server.Directives.path;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.grpc.ServerServiceDefinition;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ServerCalls;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.http.javadsl.Http;
import play.Mode;
import play.core.server.NettyServer;
import play.core.server.ServerConfig;
import play.mvc.BodyParser;
import play.mvc.Result;
import play.mvc.Results;
import play.routing.RoutingDsl;
import scala.Option;

/** Serves one endpoint with each library, on ports that follow one another. */
final class Servers {
  static final String HOST = "127.0.0.1";
  static final List<String> NAMES = List.of("pekko", "chunked", "play", "grpc", "relay");

  private Servers() {}

  static void all(ActorSystem system, int port, Endpoint endpoint) throws IOException {
    pekko(system, port, endpoint);
    chunked(port + 1, endpoint);
    play(port + 2, endpoint);
    grpc(port + 3, endpoint);
    Relay.start(port + 4, port + 2);
  }

  static void pekko(ActorSystem system, int port, Endpoint endpoint) {
    Http.get(system)
        .newServerAt(HOST, port)
        .bind(path(key -> onSuccess(endpoint.call(key), text -> complete(text))))
        .toCompletableFuture()
        .join();
  }

  /** The JDK's server. It sends its headers at once, and its answer in a later chunk. */
  private static void chunked(int port, Endpoint endpoint) throws IOException {
    System.setProperty("sun.net.httpserver.nodelay", "true");
    HttpServer server = HttpServer.create(new InetSocketAddress(HOST, port), 0);
    server.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().flush();
          String key = exchange.getRequestURI().getPath().substring(1);
          endpoint.call(key).thenAccept(text -> finish(exchange, text));
        });
    server.start();
  }

  private static void finish(HttpExchange exchange, String text) {
    try (exchange) {
      exchange.getResponseBody().write(text.getBytes(UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void play(int port, Endpoint endpoint) {
    var config =
        ServerConfig.apply(
            Servers.class.getClassLoader(),
            new File("."),
            Option.apply(port),
            Option.empty(),
            HOST,
            Mode.TEST.asScala(),
            System.getProperties());
    NettyServer.fromRouterWithComponents(
        config,
        parts ->
            new RoutingDsl(
                    new BodyParser.Default(null, parts.httpConfiguration(), parts.playBodyParsers()))
                .GET("/:key")
                .routingAsync((request, key) -> endpoint.call((String) key).thenApply(Results::ok))
                .GET("/streamed/:key")
                .routingTo((request, key) -> Results.ok().chunked(endpoint.asBody((String) key)))
                .GET("/sized/:key")
                .routingTo((request, key) -> sized(endpoint, (String) key))
                .POST("/:key")
                .routingTo((request, key) -> Results.ok((String) key))
                .build()
                .asScala()
                .routes());
  }

  /** Each answer is its key, so the length is known before the body. */
  private static Result sized(Endpoint endpoint, String key) {
    var length = Optional.of((long) key.length());
    return Results.ok().streamed(endpoint.asBody(key), length, Optional.empty());
  }

  private static void grpc(int port, Endpoint endpoint) throws IOException {
    ServerCalls.UnaryMethod<String, String> method =
        (key, reply) -> endpoint.call(key).thenAccept(reply::onNext).thenRun(reply::onCompleted);
    NettyServerBuilder.forAddress(new InetSocketAddress(HOST, port))
        .addService(
            ServerServiceDefinition.builder("Calls")
                .addMethod(GrpcText.CALL, ServerCalls.asyncUnaryCall(method))
                .build())
        .build()
        .start();
  }
}
