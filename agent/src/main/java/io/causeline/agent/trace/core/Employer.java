package io.causeline.agent.trace.core;

import org.jspecify.annotations.Nullable;

/**
 * What a thread keeps about the one thread pool that it works for, to spare each task two look-ups.
 *
 * @param tasks null unless the pool orders its tasks while it has one thread
 */
public record Employer(boolean isApplications, @Nullable OneThread tasks) {}
