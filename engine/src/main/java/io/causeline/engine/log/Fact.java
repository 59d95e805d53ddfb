package io.causeline.engine.log;

import org.jspecify.annotations.Nullable;

/**
 * A record with its values read, as patterns and chains need it.
 *
 * @param values one for each field of the record's shape
 */
public record Fact(Vertex vertex, @Nullable Object actorId, @Nullable Object[] values) {}
