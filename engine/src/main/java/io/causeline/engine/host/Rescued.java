package io.causeline.engine.host;

/**
 * A monitor that has fetched slices of {@code first..last}, since their holders ran out of room.
 */
public record Rescued(String monitor, long first, long last) {}
