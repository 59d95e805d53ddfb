package io.causeline.api.signin;

import io.causeline.api.Guard;
import io.causeline.api.Refusal;
import io.causeline.api.SetFile;
import java.io.IOException;
import java.io.StringReader;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The file of {@code web --oidc}.
 *
 * @param readers the groups whose members may read; so may those of the next two
 * @param setAdmins by set, the groups whose members may change it
 */
public record OidcSettings(
    URI issuer,
    String clientId,
    String clientSecret,
    String scopes,
    String nameClaim,
    String groupsClaim,
    List<String> readers,
    List<String> admins,
    Map<String, List<String>> setAdmins) {
  private static final String OF_SET = "set.";
  private static final Set<String> KEYS =
      Set.of(
          "issuer",
          "client-id",
          "client-secret-file",
          "scopes",
          "name-claim",
          "groups-claim",
          "readers",
          "admins");

  public static OidcSettings read(Path file) throws IOException {
    Properties given = new Properties();
    // A backslash is no escape here, since the names of groups have them.
    given.load(new StringReader(text(file).replace("\\", "\\\\")));
    Map<String, List<String>> setAdmins = new TreeMap<>();
    for (String key : given.stringPropertyNames()) {
      if (key.startsWith(OF_SET)) {
        setAdmins.put(SetFile.checkedName(key.substring(OF_SET.length())), groups(given, key));
      } else if (!KEYS.contains(key)) {
        throw Refusal.badInput(file + ": there is no setting '" + key + "'");
      }
    }
    var settings =
        new OidcSettings(
            secure("issuer", needed(given, "issuer", file)),
            needed(given, "client-id", file),
            text(file.resolveSibling(needed(given, "client-secret-file", file))).strip(),
            given.getProperty("scopes", "profile email").strip(),
            given.getProperty("name-claim", "preferred_username").strip(),
            given.getProperty("groups-claim", "groups").strip(),
            groups(given, "readers"),
            groups(given, "admins"),
            setAdmins);
    if (settings.readers.isEmpty() && !settings.letsAnyoneChange()) {
      throw Refusal.badInput(file + " lets nobody in; give it readers, admins or set.NAME");
    }
    return settings;
  }

  /** An address to which secrets may go. */
  public static URI secure(String what, String address) {
    try {
      URI url = new URI(address);
      if (url.getHost() != null
          && ("https".equals(url.getScheme())
              || ("http".equals(url.getScheme()) && Guard.isLoopback(url.getHost())))) {
        return url;
      }
    } catch (URISyntaxException malformed) {
      // It gets the same answer.
    }
    throw Refusal.badInput(what + " must be an https address, and '" + address + "' is none");
  }

  public boolean letsAnyoneChange() {
    return !admins.isEmpty() || setAdmins.values().stream().anyMatch(groups -> !groups.isEmpty());
  }

  /** What a member of these groups may do. */
  Person person(String name, List<String> groups) {
    List<String> sets =
        setAdmins.entrySet().stream()
            .filter(set -> !Collections.disjoint(set.getValue(), groups))
            .map(Map.Entry::getKey)
            .toList();
    if (!Collections.disjoint(admins, groups)) {
      return new Person(name, null);
    } else if (sets.isEmpty() && Collections.disjoint(readers, groups)) {
      throw Refusal.forbidden(
          "%s is in no group that may use Causeline. The claim '%s' has %s"
              .formatted(name, groupsClaim, groups.isEmpty() ? "none" : String.join(", ", groups)));
    }
    return new Person(name, sets);
  }

  private static String text(Path file) throws IOException {
    return Files.readString(file).replaceFirst("^\uFEFF", "");
  }

  private static String needed(Properties given, String key, Path file) {
    String value = given.getProperty(key, "").strip();
    if (value.isEmpty()) {
      throw Refusal.badInput(file + " needs the setting '" + key + "'");
    }
    return value;
  }

  private static List<String> groups(Properties given, String key) {
    return Stream.of(given.getProperty(key, "").split(","))
        .map(String::strip)
        .filter(group -> !group.isEmpty())
        .toList();
  }

  @Override
  public String toString() {
    return clientId + " at " + issuer;
  }
}
