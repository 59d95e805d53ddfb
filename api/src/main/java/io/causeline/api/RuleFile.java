package io.causeline.api;

/**
 * The installed rules, as their author wrote them.
 *
 * @param version 0 until a file is applied
 */
public record RuleFile(long version, String text) {}
