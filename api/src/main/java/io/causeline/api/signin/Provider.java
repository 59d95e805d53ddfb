package io.causeline.api.signin;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.jwk.source.JWKSourceBuilder;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.JWSKeySelector;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import com.nimbusds.oauth2.sdk.AuthorizationCode;
import com.nimbusds.oauth2.sdk.AuthorizationCodeGrant;
import com.nimbusds.oauth2.sdk.GeneralException;
import com.nimbusds.oauth2.sdk.ParseException;
import com.nimbusds.oauth2.sdk.ResponseType;
import com.nimbusds.oauth2.sdk.Scope;
import com.nimbusds.oauth2.sdk.TokenRequest;
import com.nimbusds.oauth2.sdk.TokenResponse;
import com.nimbusds.oauth2.sdk.auth.ClientSecretBasic;
import com.nimbusds.oauth2.sdk.auth.Secret;
import com.nimbusds.oauth2.sdk.http.HTTPRequest;
import com.nimbusds.oauth2.sdk.id.ClientID;
import com.nimbusds.oauth2.sdk.id.Issuer;
import com.nimbusds.oauth2.sdk.id.State;
import com.nimbusds.oauth2.sdk.pkce.CodeChallengeMethod;
import com.nimbusds.oauth2.sdk.pkce.CodeVerifier;
import com.nimbusds.openid.connect.sdk.AuthenticationRequest;
import com.nimbusds.openid.connect.sdk.Nonce;
import com.nimbusds.openid.connect.sdk.OIDCTokenResponse;
import com.nimbusds.openid.connect.sdk.OIDCTokenResponseParser;
import com.nimbusds.openid.connect.sdk.op.OIDCProviderMetadata;
import com.nimbusds.openid.connect.sdk.validators.IDTokenValidator;
import io.causeline.api.Refusal;
import java.io.IOException;
import java.net.URI;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The company's OpenID Connect provider: the authorization code flow with PKCE, and its tokens. */
final class Provider {
  private static final int TIMEOUT_MILLIS = 5_000;
  private static final int KEYS_BYTES_MOST = 1 << 20;

  private final OidcSettings settings;
  private final URI callback;
  private final ClientID client;
  private final OIDCProviderMetadata metadata;
  private final IDTokenValidator idTokens;
  private final DefaultJWTProcessor<SecurityContext> bearerTokens = new DefaultJWTProcessor<>();

  /** The secrets of one try at signing in, which only that browser holds. */
  record Attempt(State state, Nonce nonce, CodeVerifier verifier) {
    Attempt() {
      this(new State(), new Nonce(), new CodeVerifier());
    }
  }

  Provider(OidcSettings settings, URI callback) throws IOException {
    this.settings = settings;
    this.callback = callback;
    client = new ClientID(settings.clientId());
    Issuer issuer = new Issuer(settings.issuer());
    try {
      metadata = OIDCProviderMetadata.resolve(issuer, TIMEOUT_MILLIS, TIMEOUT_MILLIS);
    } catch (GeneralException | IOException e) {
      throw Refusal.unavailable(
          "cannot read the provider's settings at " + issuer + ": " + e.getMessage());
    }
    OidcSettings.secure("the provider's token endpoint", "" + metadata.getTokenEndpointURI());
    URI keys = OidcSettings.secure("the provider's address for keys", "" + metadata.getJWKSetURI());
    var retriever = new DefaultResourceRetriever(TIMEOUT_MILLIS, TIMEOUT_MILLIS, KEYS_BYTES_MOST);
    JWSKeySelector<SecurityContext> signers =
        new JWSVerificationKeySelector<>(
            JWSAlgorithm.Family.SIGNATURE,
            JWKSourceBuilder.create(keys.toURL(), retriever).retrying(true).build());
    idTokens = new IDTokenValidator(issuer, client, signers, null);
    bearerTokens.setJWSKeySelector(signers);
    bearerTokens.setJWSTypeVerifier(
        new DefaultJOSEObjectTypeVerifier<>(
            JOSEObjectType.JWT, new JOSEObjectType("at+jwt"), null));
    bearerTokens.setJWTClaimsSetVerifier(
        new DefaultJWTClaimsVerifier<>(
            settings.clientId(),
            new JWTClaimsSet.Builder().issuer(issuer.getValue()).build(),
            Set.of("sub", "exp")));
  }

  /** Where the browser goes to sign in. */
  URI addressFor(Attempt attempt) {
    Scope scope = Scope.parse("openid " + settings.scopes());
    return new AuthenticationRequest.Builder(ResponseType.CODE, scope, client, callback)
        .endpointURI(metadata.getAuthorizationEndpointURI())
        .state(attempt.state())
        .nonce(attempt.nonce())
        .codeChallenge(attempt.verifier(), CodeChallengeMethod.S256)
        .build()
        .toURI();
  }

  /** Redeems the code with which the browser has come back. */
  Person finish(Attempt attempt, String code) {
    var grant =
        new AuthorizationCodeGrant(new AuthorizationCode(code), callback, attempt.verifier());
    var own = new ClientSecretBasic(client, new Secret(settings.clientSecret()));
    HTTPRequest request =
        new TokenRequest.Builder(metadata.getTokenEndpointURI(), own, grant)
            .build()
            .toHTTPRequest();
    request.setConnectTimeout(TIMEOUT_MILLIS);
    request.setReadTimeout(TIMEOUT_MILLIS);
    request.setFollowRedirects(false);
    try {
      TokenResponse response = OIDCTokenResponseParser.parse(request.send());
      if (!(response instanceof OIDCTokenResponse given)) {
        throw refused("the provider answered " + response.toErrorResponse().getErrorObject());
      } else if (given.getOIDCTokens().getIDToken() == null) {
        throw refused("the provider gave no ID token");
      }
      return person(
          idTokens.validate(given.getOIDCTokens().getIDToken(), attempt.nonce()).toJWTClaimsSet());
    } catch (IOException | KeySourceException e) {
      throw unreachable(e);
    } catch (BadJOSEException | JOSEException | ParseException e) {
      throw refused(e.getMessage());
    }
  }

  /** The holder of a token that the provider has issued for this client, as to a job. */
  Person bearerOf(String token) {
    try {
      JWTClaimsSet claims = bearerTokens.process(token, null);
      // The library lets a null pass for an expiry, and allows a minute more.
      Date expiry = claims.getExpirationTime();
      if (expiry == null || expiry.toInstant().isBefore(Instant.now())) {
        throw refused(expiry == null ? "it has no expiry" : "it has expired");
      }
      return person(claims);
    } catch (KeySourceException e) {
      throw unreachable(e);
    } catch (BadJOSEException | JOSEException | java.text.ParseException e) {
      throw refused(e.getMessage());
    }
  }

  private Person person(JWTClaimsSet claims) {
    Object groups = Objects.requireNonNullElse(claims.getClaim(settings.groupsClaim()), List.of());
    return settings.person(
        claims.getClaim(settings.nameClaim()) instanceof String name && !name.isBlank()
            ? name
            : claims.getSubject(),
        (groups instanceof List<?> many ? many : List.of(groups))
            .stream().map(String::valueOf).toList());
  }

  private static Refusal refused(@Nullable String cause) {
    return Refusal.unauthenticated("the token is refused: " + cause);
  }

  private static Refusal unreachable(Exception cause) {
    return Refusal.unavailable("the provider does not answer: " + cause.getMessage());
  }
}
