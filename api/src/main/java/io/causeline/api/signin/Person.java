package io.causeline.api.signin;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Someone whom the provider has vouched for, and who may read everything.
 *
 * @param sets the only sets that they may change; null if they may change everything
 */
public record Person(String name, @Nullable List<String> sets) {}
