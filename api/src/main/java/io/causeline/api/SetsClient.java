package io.causeline.api;

import io.causeline.ledger.SetVersion;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A client's calls for sets of rules and their webhooks. */
public final class SetsClient {
  private final ApiClient client;

  SetsClient(ApiClient client) {
    this.client = client;
  }

  /** The installed sets, by name. */
  public List<SetInfo> all() {
    return List.of(client.read("/api/v1/sets", SetInfo[].class));
  }

  /** Their texts, by name. */
  public Map<String, String> texts() {
    return all().stream().collect(Collectors.toMap(SetInfo::name, SetInfo::text));
  }

  /** A set's text as it was in a version, or for null as it is. */
  public RuleFile file(String set, @Nullable Integer version) {
    return client.read(path(set) + (version == null ? "" : "?version=" + version), RuleFile.class);
  }

  /** Oldest first. */
  public List<SetVersion> history(String set) {
    return List.of(client.read(path(set) + "/history", SetVersion[].class));
  }

  /** Installs a rule file in place of one set's. A bad file changes nothing. */
  public RuleFile apply(String set, String fileName, String text, boolean restartOthers) {
    var file = new Requests.ApplyRules(fileName, text);
    return ApiClient.parse(edit(path(set), file, restartOthers), RuleFile.class);
  }

  /** Installs an earlier text as the set's next version. */
  public RuleFile revert(String set, int version, boolean restartOthers) {
    var earlier = new Requests.Revert(version);
    return ApiClient.parse(edit(path(set) + "/revert", earlier, restartOthers), RuleFile.class);
  }

  public void clear(String set, boolean restartOthers) {
    edit(path(set) + "/clear", new Requests.Nothing(), restartOthers);
  }

  public List<WebhookInfo> webhooks() {
    return List.of(client.read("/api/v1/webhooks", WebhookInfo[].class));
  }

  /** With no set, it gets the news of all. */
  public WebhookInfo addWebhook(String url, @Nullable String set) {
    String path = (set == null ? "/api/v1" : path(set)) + "/webhooks";
    return ApiClient.parse(client.write(path, new Requests.AddWebhook(url)), WebhookInfo.class);
  }

  public void removeWebhook(String id) {
    client.write("/api/v1/webhooks/remove", new Requests.Id(id));
  }

  private byte[] edit(String path, Object body, boolean restartOthers) {
    return client.write(path + "?restartOthers=" + restartOthers, body);
  }

  private static String path(String set) {
    return "/api/v1/sets/" + SetFile.checkedName(set);
  }
}
