package io.causeline.api;

import io.causeline.ledger.Author;
import io.causeline.ledger.Lineage;
import io.causeline.wire.protocol.Credentials;
import io.causeline.wire.protocol.Credentials.Access;
import io.javalin.http.Context;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/**
 * Who holds the other end of a request.
 *
 * @param serial of their certificate; null without TLS
 * @param sets the only sets that they may change; null if their role decides
 * @param personSince when a person's certificate was issued; null for a tool's, and without TLS
 */
public record Caller(
    String name,
    @Nullable String serial,
    Instant expires,
    @Nullable List<String> sets,
    boolean isAdmin,
    @Nullable Instant personSince) {
  private static final String ATTRIBUTE = "causeline.caller";
  private static final int TEXT_CHARACTERS_MOST = 256;

  static Caller of(X509Certificate certificate) throws SSLPeerUnverifiedException {
    Access role = Credentials.accessOf(certificate);
    String name = Credentials.nameOf(certificate);
    // A subject that has only its role names nobody.
    boolean isPerson =
        (role == Access.READER || role == Access.ADMIN)
            && !name.equals(role.toolsName())
            && !name.equals("OU=" + role.unit());
    return new Caller(
        name,
        Credentials.serialOf(certificate),
        certificate.getNotAfter().toInstant(),
        role == Access.READER ? Credentials.setsOf(certificate) : null,
        role == Access.ADMIN,
        isPerson ? Credentials.timeOfIssue(certificate) : null);
  }

  /** Without credentials, only root and this process's own user get in. */
  static Caller ofLocalUser(long id) {
    return new Caller(
        id == 0 ? "root" : System.getProperty("user.name"), null, Instant.MAX, null, true, null);
  }

  public static Caller of(Context http) {
    return Objects.requireNonNull(http.attribute(ATTRIBUTE));
  }

  /** Throws if the certificate has expired, or is or may have been revoked. */
  public void requireValid(Predicate<String> isRevoked, Lineage lineage) {
    // A generation is the wall clock's time at the recovery, and certificates have whole seconds.
    long restored = TimeUnit.MILLISECONDS.toSeconds(lineage.generation());
    if (expires.isBefore(Instant.now())) {
      throw Refusal.forbidden("this certificate has expired");
    } else if (serial != null && isRevoked.test(serial)) {
      throw Refusal.forbidden("this certificate has been revoked");
    } else if (personSince != null && personSince.getEpochSecond() < restored) {
      throw Refusal.forbidden(
          ("this certificate is from before the cluster was restored, at %s, which may have lost"
                  + " its revocation; get a new one")
              .formatted(Instant.ofEpochSecond(restored)));
    }
  }

  void attachTo(Context http) {
    http.attribute(ATTRIBUTE, this);
  }

  /**
   * The author of the change that a request asks for. An admin may speak for someone else, and is
   * then named beside them.
   */
  public static Author authorOf(Context http) {
    Caller caller = of(http);
    String person = text(http, Requests.FOR);
    if (person != null && !caller.isAdmin) {
      throw Refusal.forbidden("only an admin's credential can make a change for someone else");
    }
    String granted = http.header(Requests.SETS);
    List<String> sets =
        granted == null
            ? caller.sets
            : Stream.of(granted.split(","))
                .filter(set -> !set.isEmpty() && (caller.sets == null || caller.sets.contains(set)))
                .toList();
    return new Author(
        person == null ? caller.name : person,
        person == null ? null : caller.name,
        caller.serial,
        sets,
        text(http, Requests.NOTE));
  }

  public static String noteOf(Context http) {
    return Objects.toString(text(http, Requests.NOTE), "");
  }

  private static @Nullable String text(Context http, String header) {
    String text;
    try {
      text = URLDecoder.decode(Objects.toString(http.header(header), ""), StandardCharsets.UTF_8);
    } catch (IllegalArgumentException e) {
      throw Refusal.badInput("the header " + header + " is not percent-encoded");
    }
    return text.isBlank()
        ? null
        : checked(header.equals(Requests.NOTE) ? "a note" : "a name", text);
  }

  public static String checked(String what, String text) {
    if (text.length() > TEXT_CHARACTERS_MOST) {
      throw Refusal.badInput(what + " has at most " + TEXT_CHARACTERS_MOST + " characters");
    }
    return text;
  }
}
