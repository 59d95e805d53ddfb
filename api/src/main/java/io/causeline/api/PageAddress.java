package io.causeline.api;

/** Where people open the web page: at the operator's address, or else on this monitor. */
public final class PageAddress {
  private static final int CHARACTERS_MOST = 200;

  private final Backend backend;
  private final String scheme;

  public PageAddress(Backend backend, boolean tls) {
    this.backend = backend;
    scheme = tls ? "https://" : "http://";
  }

  /** Without the screen that a browser's address bar has, and with no slash at its end. */
  public static String checked(String given) {
    String url = given.replaceFirst("#.*", "").replaceFirst("/+$", "");
    // Chat tools get it as it is, and read some characters as markup.
    if (url.length() > CHARACTERS_MOST
        || !url.matches(
            "(?i)https?://([\\w.-]+|\\[[\\p{XDigit}:.]+])(:\\d{1,5})?(/[\\w.~%:/-]*)?")) {
      throw Refusal.badInput(
          "the page's address is an http or https URL of up to %d characters, with no query, password or placeholder"
              .formatted(CHARACTERS_MOST));
    }
    return url;
  }

  /** It ends with a slash. */
  public String root() {
    String given = backend.ledger().view().storage().page();
    return (given != null
            ? given
            : scheme + backend.member(backend.status().monitor()).httpAddress())
        + "/";
  }

  /** The address of a report or a suspect, below a {@link #root}. */
  public static String of(String root, String id, boolean suspected) {
    return root + (suspected ? "#/suspects/" : "#/reports/") + Query.encode(id);
  }
}
