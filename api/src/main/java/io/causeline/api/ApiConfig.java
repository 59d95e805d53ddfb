package io.causeline.api;

import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a monitor serves its API.
 *
 * @param credentials the monitor's credentials folder; required off loopback
 * @param webhooks where reports and gaps are posted; give every monitor the same list
 */
public record ApiConfig(InetSocketAddress listen, @Nullable Path credentials, List<URI> webhooks) {}
