package io.causeline.recorder.fields;

import java.util.Map;

/**
 * Stands for a message that is garbage by the time of its event.
 *
 * @param fixed by path, those of its fields that were read beforehand. Any other is unreadable
 */
public record Collected(Class<?> type, Map<String, Object> fixed) {}
