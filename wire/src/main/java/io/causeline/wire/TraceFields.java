package io.causeline.wire;

import java.util.List;

/**
 * The fields in which a root has the span that was current on its thread, as OpenTelemetry's agent
 * knows it. No rule can spell them. They are null outside any span, and absent without that agent.
 */
public final class TraceFields {
  public static final String TRACE = "(trace)";
  public static final String SPAN = "(span)";
  public static final String SAMPLED = "(sampled)";
  public static final List<String> ALL = List.of(TRACE, SPAN, SAMPLED);

  private TraceFields() {}
}
