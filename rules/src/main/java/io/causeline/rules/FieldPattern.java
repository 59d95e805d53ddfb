package io.causeline.rules;

/** A message's field, by a path such as {@code order.id} or {@code name()}, and its value. */
public record FieldPattern(String path, Term term) {}
