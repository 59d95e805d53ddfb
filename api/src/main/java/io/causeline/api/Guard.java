package io.causeline.api;

import io.causeline.ledger.security.Recheck;
import io.causeline.ledger.security.RenewedCredentials;
import io.causeline.wire.protocol.Credentials;
import io.causeline.wire.protocol.Credentials.Access;
import io.causeline.wire.protocol.LocalUser;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import io.javalin.http.HandlerType;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.eclipse.jetty.ee10.servlet.ServletContextRequest;
import org.eclipse.jetty.server.ConnectionMetaData;
import org.jspecify.annotations.Nullable;

/** Decides who may ask what. It runs before every request. */
public final class Guard implements Handler {
  private static final Pattern LOOPBACK =
      Pattern.compile("localhost|127(\\.\\d{1,3}){3}|\\[::1]", Pattern.CASE_INSENSITIVE);
  private static final String CONTENT_POLICY =
      "default-src 'self'; base-uri 'none'; form-action 'self'; frame-ancestors 'none'; img-src 'self' ";
  private static final Set<String> OF_A_WITNESS =
      Set.of(
          "GET /api/v1/ready",
          "GET /api/v1/status",
          "GET /api/v1/basis",
          "POST /api/v1/nodes/expected",
          "POST /api/v1/nodes/end-seen",
          "POST /api/v1/nodes/ended");
  private static final String TRUSTED = "causeline.trusted";
  private static final String FURTHER_CHECK = "causeline.further-check";
  private static final String RECHECK = "causeline.recheck";

  private final String ownHost;
  private final @Nullable RenewedCredentials tls;
  private final Supplier<List<String>> otherPages;

  public Guard(
      String ownHost, @Nullable RenewedCredentials tls, Supplier<List<String>> otherPages) {
    this.otherPages = otherPages;
    this.ownHost = ownHost;
    this.tls = tls;
  }

  public static boolean isLoopback(String host) {
    return LOOPBACK.matcher(host).matches();
  }

  /**
   * Runs after every request, since a read may have waited while its caller lost the right to it.
   * The ledger checks the author of a change, whose answer must say what it has done.
   */
  public static void requireTrustedWithAnswer(Context http) {
    if ((!changes(http) || http.path().equals(StudiesClient.TRY)) && !http.res().isCommitted()) {
      requireStillTrusted(http);
    }
  }

  /** Call it after something has been read, and before that is sent. */
  public static void requireStillTrusted(Context http) {
    Recheck recheck = http.attribute(RECHECK);
    try {
      if (recheck != null) {
        recheck.require();
      }
    } catch (SSLPeerUnverifiedException e) {
      throw Refusal.forbidden(String.valueOf(e.getMessage()));
    }
    Runnable further = http.attribute(FURTHER_CHECK);
    if (further != null) {
      further.run();
    }
  }

  /** Adds to what {@link #requireStillTrusted} checks. */
  public static void checkWhileItLasts(Context http, Runnable check) {
    http.attribute(FURTHER_CHECK, check);
  }

  /** All that holds behind a proxy, where each path asks for itself who has signed in. */
  public static void ofPublicAddress(Context http, String ownOrigin) {
    addHeaders(http, List.of());
    http.header("Cache-Control", "no-store");
    checkSite(http, ownOrigin::equals);
  }

  private static void addHeaders(Context http, List<String> otherPages) {
    http.header("Content-Security-Policy", CONTENT_POLICY + String.join(" ", otherPages));
    http.header("X-Content-Type-Options", "nosniff");
    http.header("Cross-Origin-Resource-Policy", "same-origin");
    http.header("Referrer-Policy", "no-referrer");
  }

  private static boolean changes(Context http) {
    return !Set.of(HandlerType.GET, HandlerType.HEAD).contains(http.method());
  }

  @Override
  public void handle(Context http) {
    addHeaders(http, otherPages.get());
    if (tls != null) {
      checkRole(roleOf(http, tls), http);
    } else {
      checkUser(http);
      checkHost(http);
    }
    if (changes(http)
        && !http.path().equals(StudiesClient.TRY)
        && List.of().equals(Caller.authorOf(http).sets())) {
      throw Refusal.forbidden(
          Caller.authorOf(http).name() + " is a reader, and cannot change anything");
    }
    checkSite(http, origin -> origin.replaceFirst("^https?://", "").equals(http.host()));
  }

  private static void checkRole(Access role, Context http) {
    if (role == Access.AGENT) {
      throw Refusal.forbidden("an agent's credential cannot use the API; use a reader's");
    }
    if (role == Access.WITNESS) {
      if (!OF_A_WITNESS.contains(http.req().getMethod() + " " + http.path())) {
        throw Refusal.forbidden(
            "a witness's credential can only read the status, and announce and end nodes");
      }
    } else if (changes(http)
        && !http.path().equals(StudiesClient.TRY)
        && role != Access.ADMIN
        && !isFounding(role, http)
        && !ownsSets(http)) {
      throw Refusal.forbidden(
          "a " + role.unit() + "'s credential cannot change anything; use an admin's");
    }
  }

  /** The ledger knows which set a change concerns. */
  private static boolean ownsSets(Context http) {
    List<String> sets = Caller.of(http).sets();
    return sets != null && !sets.isEmpty();
  }

  /** So a first installation needs no admin's credential beside the monitors. */
  private static boolean isFounding(Access role, Context http) {
    return role == Access.MONITOR && http.path().equals("/api/v1/monitors/init");
  }

  private static Access roleOf(Context http, RenewedCredentials own) {
    X509Certificate[] chain = http.attribute("jakarta.servlet.request.X509Certificate");
    if (chain == null) {
      throw Refusal.forbidden("a credential is needed");
    }
    try {
      http.attribute(RECHECK, own.requireTrusted(chain));
      Caller.of(chain[0]).attachTo(http);
      return Credentials.accessOf(chain[0]);
    } catch (SSLPeerUnverifiedException e) {
      throw Refusal.forbidden(String.valueOf(e.getMessage()));
    }
  }

  /** Loopback is open to every user of the machine. The look-up is made once a connection. */
  private static void checkUser(Context http) {
    ConnectionMetaData connection =
        ServletContextRequest.getServletContextRequest(http.req()).getConnectionMetaData();
    if (connection.getAttribute(TRUSTED) == null) {
      try {
        long user =
            LocalUser.requireClient(
                (InetSocketAddress) connection.getRemoteSocketAddress(),
                (InetSocketAddress) connection.getLocalSocketAddress());
        connection.setAttribute(TRUSTED, Caller.ofLocalUser(user));
      } catch (IOException e) {
        throw Refusal.forbidden(String.valueOf(e.getMessage()));
      }
    }
    ((Caller) connection.getAttribute(TRUSTED)).attachTo(http);
  }

  /** A site can point its own name at 127.0.0.1, but its requests still carry that name. */
  private void checkHost(Context http) {
    String host = http.req().getServerName();
    if (!isLoopback(host) && !host.equalsIgnoreCase(ownHost)) {
      throw Refusal.forbidden("without TLS, use the host name localhost or a loopback address");
    }
  }

  /** A browser lends its place on loopback, or its certificate, to any site that it shows. */
  private static void checkSite(Context http, Predicate<String> isOwn) {
    String origin = http.header("Origin");
    if (origin != null && !isOwn.test(origin)) {
      throw Refusal.forbidden("requests from other sites are refused");
    }
    if (changes(http) && !http.isJson()) {
      throw new Refusal(415, "a change needs the header Content-Type: application/json");
    }
  }
}
