package io.causeline.api.signin;

import com.nimbusds.jose.util.Base64URL;
import com.nimbusds.oauth2.sdk.id.State;
import com.nimbusds.oauth2.sdk.pkce.CodeVerifier;
import com.nimbusds.openid.connect.sdk.Nonce;
import io.causeline.api.Refusal;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Map;
import java.util.Objects;

/** The paths by which a browser signs in and out, and the answer to who sends a request. */
public final class SignIn {
  private static final Duration TIME_TO_SIGN_IN = Duration.ofMinutes(15);
  private static final String BEARER = "Bearer ";

  /** The part of the page's address that names a screen. It must fit in a cookie. */
  private static final String SCREEN = "#/[!-~]{0,2000}";

  private final URI root;
  private final Provider provider;
  private final Sessions sessions;
  private final boolean secure;

  /**
   * Reads the provider's settings. {@code root} is the page's public address, ending in a slash.
   */
  public SignIn(OidcSettings settings, URI root, InstantSource clock) throws IOException {
    this.root = root;
    provider = new Provider(settings, root.resolve("auth/callback"));
    sessions = new Sessions(clock);
    secure = root.getScheme().equals("https");
  }

  public void addTo(RoutesConfig routes) {
    routes.get("/auth/login", this::begin);
    routes.get("/auth/callback", this::finish);
    routes.post("/auth/logout", this::signOut);
  }

  /** Throws unless the request has a token or a session. */
  public Person senderOf(Context http) {
    String authorization = Objects.toString(http.header("Authorization"), "");
    if (authorization.regionMatches(true, 0, BEARER, 0, BEARER.length())) {
      return provider.bearerOf(authorization.substring(BEARER.length()).strip());
    }
    Person person = sessions.find(http.cookie(cookie("session")));
    if (person == null) {
      throw Refusal.unauthenticated("sign in first");
    }
    return person;
  }

  /** Each attempt has a cookie of its own, so that several tabs can sign in at once. */
  private void begin(Context http) {
    var attempt = new Provider.Attempt();
    String screen = Objects.toString(http.queryParam("to"), "");
    String kept =
        String.join(
            ".",
            attempt.nonce().getValue(),
            attempt.verifier().getValue(),
            Base64URL.encode(screen.matches(SCREEN) ? screen : "").toString());
    setCookie(http, attempt.state().getValue(), kept, TIME_TO_SIGN_IN);
    http.redirect(provider.addressFor(attempt).toString());
  }

  /** People read its refusals, so they are plain text. */
  private void finish(Context http) {
    try {
      String screen = admit(http);
      http.redirect(root + (screen.matches(SCREEN) ? screen : ""));
    } catch (Refusal refusal) {
      http.status(refusal.httpStatus())
          .contentType("text/plain; charset=utf-8")
          .result(
              "You are not signed in: %s.%nTo try again, open %s"
                  .formatted(refusal.getMessage(), root));
    }
  }

  /** Returns the screen that the browser had asked for. */
  private String admit(Context http) {
    String state = Objects.toString(http.queryParam("state"), "");
    String kept = state.matches("[\\w-]{43}") ? http.cookie(cookie(state)) : null;
    if (kept == null || !kept.matches("([\\w-]{43}\\.){2}[\\w-]*")) {
      throw Refusal.unauthenticated("this browser did not begin that sign-in, or did so long ago");
    }
    setCookie(http, state, "", Duration.ZERO);
    String code = Objects.toString(http.queryParam("code"), "");
    if (code.isBlank()) {
      throw Refusal.unauthenticated("the provider answered " + http.queryParam("error"));
    }
    String[] parts = kept.split("\\.", -1);
    var attempt =
        new Provider.Attempt(new State(state), new Nonce(parts[0]), new CodeVerifier(parts[1]));
    setCookie(http, "session", sessions.begin(provider.finish(attempt, code)), Sessions.LIFETIME);
    return new Base64URL(parts[2]).decodeToString();
  }

  private void signOut(Context http) {
    sessions.end(http.cookie(cookie("session")));
    setCookie(http, "session", "", Duration.ZERO);
    http.json(Map.of());
  }

  /** With this prefix, a browser takes it from no other host of the company's domain. */
  private String cookie(String name) {
    return (secure ? "__Host-" : "") + "causeline-" + name;
  }

  private void setCookie(Context http, String name, String value, Duration lifetime) {
    http.res()
        .addHeader(
            "Set-Cookie",
            "%s=%s; Path=/; Max-Age=%d; HttpOnly; SameSite=Lax%s"
                .formatted(cookie(name), value, lifetime.toSeconds(), secure ? "; Secure" : ""));
  }
}
