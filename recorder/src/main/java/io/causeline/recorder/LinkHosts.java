package io.causeline.recorder;

import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The hosts to which calls carry a stamp. */
record LinkHosts(List<String> patterns) {
  /**
   * Reads patterns such as {@code payments+*.svc.cluster.local}. A star comes first or not at all,
   * since {@code 10.0.*} would also fit a stranger's {@code 10.0.example.com}.
   */
  static LinkHosts parse(@Nullable String option) {
    if (option == null || option.isEmpty()) {
      return new LinkHosts(List.of());
    }
    List<String> patterns = List.of(option.toLowerCase(Locale.ROOT).split("\\s*\\+\\s*", -1));
    for (String pattern : patterns) {
      if (!pattern.matches("\\*|(\\*\\.)?[\\w.-]+|\\[[\\da-f:.]+]")) {
        throw new IllegalArgumentException(
            "link-hosts: '" + pattern + "' must be a host with no port, *.DOMAIN, or * for all");
      }
    }
    return new LinkHosts(patterns);
  }

  boolean has(@Nullable String host) {
    if (host == null || patterns.isEmpty()) {
      return false;
    }
    String name = host.toLowerCase(Locale.ROOT);
    for (String pattern : patterns) {
      if (pattern.startsWith("*") ? name.endsWith(pattern.substring(1)) : name.equals(pattern)) {
        return true;
      }
    }
    return false;
  }
}
