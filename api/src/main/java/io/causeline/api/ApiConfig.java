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
public record ApiConfig(InetSocketAddress listen, @Nullable Path credentials, List<URI> webhooks) {

  /** Returns the URL if it can be a webhook's. */
  public static URI webhook(URI url) {
    if (!String.valueOf(url.getScheme()).matches("https?")) {
      throw Refusal.badInput("a webhook must be an http or https URL");
    }
    if (url.getHost() == null) {
      throw Refusal.badInput(
          "a webhook's host must be an address, or a name of letters, digits, '-' and '.'");
    }
    if (url.getPort() == 0 || url.getPort() > 65_535) {
      throw Refusal.badInput("a webhook's port must be from 1 to 65535");
    }
    if (url.getUserInfo() != null) {
      throw Refusal.badInput(
          "a webhook's URL cannot hold a password; put a token in its path or query");
    }
    return url;
  }
}
