package io.causeline.agent.weave;

import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.services.Library;
import io.causeline.wire.TypeNames;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Classes that are released together, and whose hooks work only together. */
enum Artifact {
  JDK(null, "java.", "jdk.", "sun."),
  SCALA(null, "scala."),
  FRAMEWORK_HTTP(Library.FRAMEWORK_HTTP, "http."),
  KAFKA(Library.KAFKA, "org.apache.kafka.", "kafka."),
  GUAVA(Library.GUAVA, "com.google."),
  GRPC(Library.GRPC, "io.grpc."),
  PLAY(Library.PLAY, "play.", "org.playframework.", "org.asynchttpclient.", "com.typesafe.netty."),
  CATS(Library.CATS, "cats."),
  ZIO(Library.ZIO, "zio."),
  REACTOR(Library.REACTOR, "reactor."),
  RXJAVA(Library.RXJAVA, "io.reactivex."),
  COROUTINES(Library.COROUTINES, "kotlin"),
  FRAMEWORK(null, "");

  private final @Nullable Library library;

  /** Below the root package, if they are the framework's. */
  @SuppressWarnings("ImmutableEnumChecker") // List.of makes it.
  private final List<String> packages;

  Artifact(@Nullable Library library, String... packages) {
    this.library = library;
    this.packages = List.of(packages);
  }

  static Artifact of(String className) {
    String name = asHooksName(className);
    for (Artifact artifact : values()) {
      if (Framework.startsWithAny(name, artifact.packages)) {
        return artifact;
      }
    }
    return FRAMEWORK;
  }

  /** A class that its hooked generation has. An earlier one is another library, with no hooks. */
  @Nullable String generation() {
    return switch (this) {
      case CATS -> "cats.effect.kernel.Async";
      case ZIO -> "zio.Unsafe";
      default -> null;
    };
  }

  /** The name without the framework's root package. */
  static String asHooksName(String className) {
    String below = TypeNames.belowRoot(className);
    return below.isEmpty() ? className : below;
  }

  /**
   * Owns up to a hook or a field that cannot be put in, and says whether the others are still of
   * use.
   */
  boolean miss(@Nullable Site site, String reason) {
    Library[] own = site == null ? new Library[0] : site.hook().library();
    // A hook on a public method of Kafka's names no library, since nothing can do without it.
    Library distrusted = own.length > 0 ? own[0] : site != null && this == KAFKA ? null : library;
    if (distrusted == null) {
      Node.unhooked(reason);
      return false;
    }
    distrusted.distrust(reason);
    return distrusted.hasPublicHooks();
  }
}
