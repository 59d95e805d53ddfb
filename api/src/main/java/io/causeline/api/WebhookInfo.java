package io.causeline.api;

import org.jspecify.annotations.Nullable;

/**
 * What may be shown of a webhook that was added. The rest of its URL is often a secret.
 *
 * @param set null if it gets the news of every set
 * @param values whether it is sent the application's values
 */
public record WebhookInfo(String id, String host, @Nullable String set, boolean values) {}
