package io.causeline.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.JWSSigner;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.PlainJWT;
import com.sun.net.httpserver.HttpServer;
import io.causeline.api.signin.OidcSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** An OpenID Connect provider that gives out whatever token it is told to. */
final class TestProvider implements AutoCloseable {
  private static final String SECRET = "a secret that is long enough to sign with";

  volatile String idToken = "";

  private final Path dir;
  private final RSAKey key;
  private final HttpServer provider;

  TestProvider(Path dir) throws IOException, JOSEException {
    this.dir = dir;
    key = new RSAKeyGenerator(2048).keyID("k").generate();
    provider = HttpServer.create(TestMonitor.ANY_PORT, 0);
    serve(
        "/.well-known/openid-configuration",
        () ->
            """
            {"issuer": "$", "authorization_endpoint": "$/auth", "token_endpoint": "$/token",
             "jwks_uri": "$/keys", "subject_types_supported": ["public"]}"""
                .replace("$", issuer()));
    serve("/keys", () -> new JWKSet(key).toString());
    serve(
        "/token",
        () ->
            "{\"access_token\":\"a\",\"token_type\":\"Bearer\",\"id_token\":\"" + idToken + "\"}");
    provider.start();
  }

  @Override
  public void close() {
    provider.stop(0);
  }

  OidcSettings settings(String more) throws IOException {
    Files.writeString(dir.resolve("secret"), SECRET + "\n");
    String text = "\uFEFFissuer = %s\nclient-id = causeline\nclient-secret-file = secret\n%s";
    return OidcSettings.read(
        Files.writeString(dir.resolve("oidc.conf"), text.formatted(issuer(), more)));
  }

  String token(String fault, String nonce, String group) throws JOSEException {
    Instant end =
        Instant.now()
            .plusSeconds(fault.equals("expired") ? -120 : fault.equals("just expired") ? -2 : 600);
    JWTClaimsSet claims =
        new JWTClaimsSet.Builder()
            .issuer(fault.equals("issuer") ? issuer() + "/other" : issuer())
            .audience(fault.equals("audience") ? "wiki" : "causeline")
            .subject("1")
            .issueTime(Date.from(Instant.now().minusSeconds(300)))
            .expirationTime(
                Set.of("endless", "null expiry").contains(fault) ? null : Date.from(end))
            .claim("nonce", nonce)
            .claim("preferred_username", "ana")
            .claim("groups", List.of(group))
            .build();
    if (fault.equals("unsigned")) {
      return new PlainJWT(claims).serialize();
    }
    boolean symmetric = fault.equals("symmetric");
    JWSSigner signer =
        symmetric
            ? new MACSigner(SECRET)
            : new RSASSASigner(fault.equals("forged") ? new RSAKeyGenerator(2048).generate() : key);
    JWSAlgorithm algorithm = symmetric ? JWSAlgorithm.HS256 : JWSAlgorithm.RS256;
    var payload =
        new Payload(
            claims.toJSONObject(/* includeClaimsWithNullValues= */ fault.equals("null expiry")));
    var token = new JWSObject(new JWSHeader.Builder(algorithm).keyID("k").build(), payload);
    token.sign(signer);
    return token.serialize();
  }

  private String issuer() {
    return "http://127.0.0.1:" + provider.getAddress().getPort();
  }

  private void serve(String path, Supplier<String> json) {
    provider.createContext(
        path,
        http -> {
          http.getResponseHeaders().add("Content-Type", "application/json");
          http.sendResponseHeaders(200, 0);
          http.getResponseBody().write(json.get().getBytes(UTF_8));
          http.close();
        });
  }
}
