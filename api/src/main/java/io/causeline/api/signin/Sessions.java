package io.causeline.api.signin;

import com.nimbusds.oauth2.sdk.auth.Secret;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Who is signed in, by the secret in their cookie. A restart only sends them to the provider. */
final class Sessions {
  /** So someone who has left a group loses its rights within this time. */
  static final Duration LIFETIME = Duration.ofHours(1);

  /** Beyond so many, one person's oldest ends. Nobody can push the others out. */
  private static final int OF_ONE_MOST = 20;

  private record Session(Person person, Instant ends) {}

  private final Map<String, Session> oldestFirst = new LinkedHashMap<>();
  private final InstantSource clock;

  Sessions(InstantSource clock) {
    this.clock = clock;
  }

  synchronized String begin(Person person) {
    oldestFirst.values().removeIf(this::hasEnded);
    var own =
        oldestFirst.entrySet().stream()
            .filter(it -> it.getValue().person().name().equals(person.name()))
            .toList();
    if (own.size() >= OF_ONE_MOST) {
      end(own.get(0).getKey());
    }
    String secret = new Secret().getValue();
    oldestFirst.put(secret, new Session(person, clock.instant().plus(LIFETIME)));
    return secret;
  }

  synchronized @Nullable Person find(@Nullable String secret) {
    Session session = oldestFirst.get(secret);
    return session == null || hasEnded(session) ? null : session.person();
  }

  synchronized void end(@Nullable String secret) {
    oldestFirst.remove(secret);
  }

  private boolean hasEnded(Session session) {
    return !clock.instant().isBefore(session.ends());
  }
}
