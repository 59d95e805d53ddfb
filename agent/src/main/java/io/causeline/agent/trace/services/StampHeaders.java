package io.causeline.agent.trace.services;

import static io.causeline.recorder.CallStamps.HEADER;
import static java.util.Objects.requireNonNull;

import io.causeline.agent.trace.ClassFacts;
import io.causeline.agent.trace.Loaders;
import io.causeline.agent.trace.Reflect;
import java.util.Optional;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Puts the stamp's header into each library's messages, and takes it out again. */
public final class StampHeaders {
  private static final ClassFacts<Object> RAW_HEADERS =
      ClassFacts.from(
          type -> Loaders.frameworksObject(type, "http.scaladsl.model.headers.RawHeader"));

  private static final ClassFacts<Object> GRPC_KEYS = ClassFacts.from(StampHeaders::grpcKey);

  private StampHeaders() {}

  public static @Nullable String ofPekko(Object message) {
    var header = (Optional<?>) Methods.call(message, "getHeader", HEADER);
    return header.isEmpty() ? null : (String) Reflect.call(header.get(), "value");
  }

  /** The same request or response, with this stamp or none. */
  public static Object inPekko(Object message, @Nullable String stamp) {
    Object bare =
        ofPekko(message) == null ? message : Methods.call(message, "removeHeader", HEADER);
    return stamp == null ? bare : Methods.call(bare, "addHeader", rawHeader(message, stamp));
  }

  static Object rawHeader(Object ofFramework, String stamp) {
    return Methods.call(RAW_HEADERS.get(ofFramework.getClass()), "apply", HEADER, stamp);
  }

  public static @Nullable String takeFromNetty(Object message) {
    Object headers = Reflect.call(message, "headers");
    String stamp = (String) Methods.callNullable(headers, "get", HEADER);
    if (stamp != null) {
      Methods.callNullable(headers, "remove", HEADER);
    }
    return stamp;
  }

  public static void putInNetty(Object message, @Nullable String stamp) {
    if (stamp != null) {
      Methods.callNullable(Reflect.call(message, "headers"), "set", HEADER, stamp);
    }
  }

  /** Whether the message has all its body with it. */
  public static boolean isWholeInNetty(Object message) {
    return message.getClass().getName().contains(".DefaultFullHttp");
  }

  public static @Nullable String takeFromGrpc(Object metadata) {
    Object key = GRPC_KEYS.get(metadata.getClass());
    String stamp = (String) Methods.callNullable(metadata, "get", key);
    if (stamp != null) {
      Methods.callNullable(metadata, "discardAll", key);
    }
    return stamp;
  }

  /** The application may use the same metadata for another call, so an old stamp goes. */
  public static void putInGrpc(Object metadata, @Nullable String stamp) {
    var unused = takeFromGrpc(metadata);
    if (stamp != null) {
      Methods.callNullable(metadata, "put", GRPC_KEYS.get(metadata.getClass()), stamp);
    }
  }

  public static @Nullable String ofJdk(Object headers) {
    return (String) ((Optional<?>) Methods.call(headers, "firstValue", HEADER)).orElse(null);
  }

  public static Object withoutInJdk(Object headers) {
    BiPredicate<String, String> others = (name, value) -> !name.equalsIgnoreCase(HEADER);
    return Methods.call(headers, "of", Reflect.call(headers, "map"), others);
  }

  private static Object grpcKey(Class<?> metadata) {
    try {
      Object text = metadata.getField("ASCII_STRING_MARSHALLER").get(null);
      Class<?> marshaller = Loaders.classBeside(metadata, "io.grpc.Metadata$AsciiMarshaller");
      return requireNonNull(
          Loaders.classBeside(metadata, "io.grpc.Metadata$Key")
              .getMethod("of", String.class, marshaller)
              .invoke(null, HEADER, text));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Metadata.Key", e);
    }
  }
}
