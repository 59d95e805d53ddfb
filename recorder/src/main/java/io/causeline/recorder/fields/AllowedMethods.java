package io.causeline.recorder.fields;

import io.causeline.recorder.base.Privileged;
import io.causeline.wire.Glob;
import io.causeline.wire.HarmlessMethods;
import java.io.InputStream;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The methods that rules may call in this JVM: the {@link HarmlessMethods}, and those that the
 * agent's option {@code methods} names. Whoever writes a rule need not own the application.
 */
public final class AllowedMethods {
  public static final AllowedMethods ONLY_HARMLESS = parse(null);

  private final List<String> patterns;
  private final Consumer<String> refused;

  private AllowedMethods(List<String> patterns, Consumer<String> refused) {
    this.patterns = patterns;
    this.refused = refused;
  }

  /** Reads patterns such as {@code com.acme.*.get*+java.util.List.size}. */
  public static AllowedMethods parse(@Nullable String option) {
    List<String> written =
        option == null || option.isEmpty() ? List.of() : List.of(option.split("\\s*\\+\\s*", -1));
    return new AllowedMethods(written.stream().map(AllowedMethods::pattern).toList(), name -> {});
  }

  private static String pattern(String written) {
    String plain = written.replaceFirst("\\(\\)$", "").replaceAll("[$]+[.]?", ".");
    if (!plain.matches(
        "\\*|[\\p{javaJavaIdentifierPart}*]+(\\.[\\p{javaJavaIdentifierPart}*]+)+")) {
      throw new IllegalArgumentException(
          "methods: '%s' must be CLASS.METHOD with the class's package, in which * is any text"
              .formatted(written));
    }
    return plain;
  }

  /** The listener gets what the option would have to name, on an application's thread. */
  public AllowedMethods onRefusal(Consumer<String> listener) {
    return new AllowedMethods(patterns, listener);
  }

  /** For a method that the class has. It reads class files, so the caller keeps the answer. */
  boolean allow(Class<?> type, String method) {
    return Privileged.get(
        () -> {
          if (Supertypes.of(type).stream().anyMatch(owner -> isNamed(owner, method))
              || HarmlessMethods.include(type.getName(), method, name -> fileOf(type, name))) {
            return true;
          }
          refused.accept(HarmlessMethods.nameInOption(ownerOf(type, method).getName(), method));
          return false;
        });
  }

  /** An interface that the option names does not open up the other methods of its classes. */
  private boolean isNamed(Class<?> owner, String method) {
    String name = HarmlessMethods.nameInOption(owner.getName(), method.replace('$', '.'));
    return patterns.stream().anyMatch(pattern -> Glob.matches(pattern, name))
        && Supertypes.of(owner).stream().anyMatch(at -> declares(at, method));
  }

  /** The nearest that declares it, and that has the same name in every run. */
  private static Class<?> ownerOf(Class<?> type, String method) {
    return Supertypes.of(type).stream()
        .filter(at -> !at.isHidden() && !Proxy.isProxyClass(at) && declares(at, method))
        .findFirst()
        .orElse(type);
  }

  private static boolean declares(Class<?> type, String method) {
    try {
      return Stream.of(type.getDeclaredMethods())
          .anyMatch(it -> it.getName().equals(method) && it.getParameterCount() == 0);
    } catch (LinkageError mentionsAMissingClass) {
      return false;
    }
  }

  private static @Nullable InputStream fileOf(Class<?> type, String ancestor) {
    Class<?> found = Supertypes.named(type, ancestor);
    return found == null || found.isHidden()
        ? null
        : found.getResourceAsStream("/" + ancestor.replace('.', '/') + ".class");
  }
}
