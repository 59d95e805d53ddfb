package io.causeline.ledger.store;

import io.causeline.ledger.Changes;
import io.causeline.ledger.RefusedException;
import io.causeline.ledger.disk.Database;
import io.causeline.ledger.layout.Command;
import io.causeline.ledger.layout.Layout;
import java.util.Map;
import java.util.TreeMap;

/** The operator's templates of links, and the page's own address, by name. */
record StoredLinks(Map<String, String> byName) {
  private static final int MOST = 16;

  static Map<String, String> read(Database.Source stored) {
    StoredLinks links = stored.get(Layout.LINKS, StoredLinks.class);
    return new TreeMap<>(links == null ? Map.of() : links.byName);
  }

  static void set(Command.SetLink link, Head head, Database.Writing writing) {
    Map<String, String> all = read(writing);
    if (!link.url().isEmpty()) {
      all.put(link.name(), link.url());
    } else if (all.remove(link.name()) == null) {
      throw new RefusedException("no link has the name " + link.name());
    }
    if (all.size() > MOST) {
      throw new RefusedException("a cluster has at most " + MOST + " links");
    }
    head.page = all.get(Changes.PAGE);
    writing.put(Layout.LINKS, new StoredLinks(all));
  }
}
