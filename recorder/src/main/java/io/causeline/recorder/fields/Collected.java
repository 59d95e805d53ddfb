package io.causeline.recorder.fields;

/** Stands for a message of this class that was garbage before its receive was recorded. */
public record Collected(Class<?> type) {}
