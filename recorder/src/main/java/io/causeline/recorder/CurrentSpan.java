package io.causeline.recorder;

import io.causeline.recorder.fields.FieldPath;
import io.causeline.recorder.fields.PathPart;
import io.causeline.wire.Mark;
import io.causeline.wire.Shape;
import io.causeline.wire.TraceFields;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Adds the {@link TraceFields} to the readings of threads' sends. Without OpenTelemetry's agent no
 * reading has them, so no hook has anything to decide. See journal/decisions/trace-ids.md.
 */
final class CurrentSpan {
  /** That agent's own copy of its API, which it puts in the bootstrap class loader. */
  private static final String API = "io.opentelemetry.javaagent.shaded.io.opentelemetry.api.trace.";

  private static final List<String> GETTERS = List.of("getTraceId", "getSpanId", "isSampled");

  private final FieldPath[] fields = new FieldPath[GETTERS.size()];

  private CurrentSpan() throws ReflectiveOperationException {
    Class<?> span = Class.forName(API + "Span", false, null);
    Class<?> context = Class.forName(API + "SpanContext", false, null);
    MethodHandle current =
        MethodHandles.filterReturnValue(find(span, "current"), find(span, "getSpanContext"));
    MethodType ofContext = MethodType.methodType(Object.class, context);
    for (int at = 0; at < fields.length; at++) {
      MethodHandle ifValid =
          MethodHandles.guardWithTest(
              find(context, "isValid"),
              find(context, GETTERS.get(at)).asType(ofContext),
              MethodHandles.empty(ofContext));
      PathPart member = PathPart.ofThread(MethodHandles.filterReturnValue(current, ifValid));
      fields[at] = FieldPath.of(TraceFields.ALL.get(at), member);
    }
  }

  /** Null in a JVM without OpenTelemetry's agent. */
  static @Nullable CurrentSpan ifTraced() {
    try {
      return new CurrentSpan();
    } catch (ReflectiveOperationException | SecurityException absent) {
      return null;
    }
  }

  private static MethodHandle find(Class<?> type, String method)
      throws ReflectiveOperationException {
    return MethodHandles.publicLookup().unreflect(type.getMethod(method));
  }

  /** A mark's fields are fixed, so its reading stays as it is. */
  Reading addTo(Reading send) {
    Shape shape = send.shape();
    if (shape == null || shape.mark() != Mark.NONE) {
      return send;
    }
    List<String> names = new ArrayList<>(shape.fields());
    names.addAll(TraceFields.ALL);
    FieldPath[] all = Arrays.copyOf(send.fields(), names.size());
    System.arraycopy(fields, 0, all, send.fields().length, fields.length);
    return new Reading(
        send.role,
        send.watched(),
        new Shape(shape.name(), shape.types(), List.copyOf(names), shape.planVersion()),
        all,
        Arrays.copyOf(send.hashed(), all.length));
  }
}
