package io.causeline.api;

/**
 * The installed rules, as their author wrote them.
 *
 * @param version 0 until a file is applied
 * @param name the file's name, for messages
 */
public record RuleFile(long version, String name, String text) {}
