package io.causeline.api.server;

import io.causeline.api.Guard;
import io.causeline.api.Refusal;
import io.causeline.api.Requests;
import io.causeline.ledger.Author;
import io.causeline.ledger.RefusedException;
import io.causeline.ledger.UnavailableException;
import io.causeline.ledger.security.RenewedCredentials;
import io.causeline.report.Json;
import io.javalin.Javalin;
import io.javalin.compression.CompressionStrategy;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import io.javalin.http.HttpResponseException;
import io.javalin.json.JavalinJackson;
import io.javalin.util.JavalinBindException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.NetworkChannel;
import java.util.List;
import java.util.function.Consumer;
import org.eclipse.jetty.ee10.servlet.ServletContextRequest;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.AbstractConnectionFactory;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.NetworkConnectionLimit;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A guarded HTTP server that holds the web page, and answers each failure as JSON. */
public final class WebServer {
  private static final Logger LOG = LoggerFactory.getLogger(WebServer.class);

  /** Jetty has no limit, and the monitor needs file descriptors for its disk and its agents. */
  private static final int CONNECTIONS_MOST = 2_000;

  private WebServer() {}

  public static Javalin start(
      InetSocketAddress listen,
      @Nullable RenewedCredentials credentials,
      Handler guard,
      Consumer<RoutesConfig> paths) {
    try {
      return Javalin.create(
              setup -> {
                setup.startup.showJavalinBanner = false;
                setup.startup.showOldJavalinVersionWarning = false;
                setup.startup.startupWatcherEnabled = false;
                setup.http.compressionStrategy = CompressionStrategy.NONE;
                setup.jsonMapper(new JavalinJackson(Json.MAPPER, false));
                setup.staticFiles.add("/web");
                setup.jetty.modifyServer(jetty -> jetty.setErrorHandler(WebServer::answerUnread));
                setup.jetty.addConnector(
                    (jetty, http) -> connector(jetty, http, listen, credentials));
                setup.routes.before(guard);
                answerFailures(setup.routes);
                setup.routes.after(Guard::requireTrustedWithAnswer);
                paths.accept(setup.routes);
                // Left to itself, Javalin answers HEAD with 200 and never asks the path's handler.
                for (String path : List.of("/api/*", "/auth/*", "/metrics", PageFailover.PROBE)) {
                  setup.routes.head(path, http -> http.status(405).header("Allow", "GET"));
                }
              })
          .start();
    } catch (JavalinBindException e) {
      throw Refusal.badInput("cannot listen on " + listen + ": " + rootOf(e).getMessage());
    }
  }

  /** Limits what the kernel holds for this request's connection. */
  static void limitUnsent(Context http, int bytes) throws IOException {
    EndPoint end =
        ServletContextRequest.getServletContextRequest(http.req())
            .getConnectionMetaData()
            .getConnection()
            .getEndPoint();
    EndPoint plain = end instanceof EndPoint.Wrapper secured ? secured.unwrap() : end;
    ((NetworkChannel) plain.getTransport()).setOption(StandardSocketOptions.SO_SNDBUF, bytes);
  }

  private static Throwable rootOf(Throwable failure) {
    return failure.getCause() == null ? failure : rootOf(failure.getCause());
  }

  private static void answerFailures(RoutesConfig routes) {
    routes.exception(
        Exception.class,
        (cause, http) -> {
          LOG.error("a request failed", cause);
          http.status(500)
              .json(new Requests.Failure("internal error; the server's log has the cause"));
        });
    routes.exception(Refusal.class, (cause, http) -> refuse(http, cause.httpStatus(), cause));
    routes.exception(
        RefusedException.class,
        (cause, http) ->
            refuse(
                http,
                String.valueOf(cause.getMessage()).startsWith(Author.NOT_ALLOWED) ? 403 : 400,
                cause));
    routes.exception(UnavailableException.class, (cause, http) -> refuse(http, 503, cause));
    routes.exception(
        HttpResponseException.class, (cause, http) -> refuse(http, cause.getStatus(), cause));
  }

  /** For a request that Jetty refuses before any path sees it. */
  private static boolean answerUnread(Request request, Response response, Callback done)
      throws IOException {
    var failure = new Requests.Failure(HttpStatus.getMessage(response.getStatus()));
    response.getHeaders().put(HttpHeader.CONTENT_TYPE, "application/json");
    response.write(true, ByteBuffer.wrap(Json.MAPPER.writeValueAsBytes(failure)), done);
    return true;
  }

  private static ServerConnector connector(
      Server jetty,
      HttpConfiguration http,
      InetSocketAddress listen,
      @Nullable RenewedCredentials credentials) {
    SslContextFactory.Server tls = null;
    if (credentials != null) {
      tls = new SslContextFactory.Server();
      tls.setSslContext(credentials.context());
      tls.setNeedClientAuth(true);
      tls.setIncludeProtocols("TLSv1.3");
      // Monitors are known by their role, so the certificate need not name this host.
      http.addCustomizer(new SecureRequestCustomizer(false));
    }
    var connector =
        new ServerConnector(
            jetty,
            1,
            1,
            AbstractConnectionFactory.getFactories(tls, new HttpConnectionFactory(http)));
    connector.setHost(listen.getHostString());
    connector.setPort(listen.getPort());
    connector.setAcceptQueueSize(CONNECTIONS_MOST);
    jetty.addBean(new NetworkConnectionLimit(CONNECTIONS_MOST, connector));
    return connector;
  }

  private static void refuse(Context http, int status, Exception cause) {
    http.status(status).json(new Requests.Failure(String.valueOf(cause.getMessage())));
  }
}
