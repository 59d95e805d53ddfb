package io.causeline.ledger.store;

import io.causeline.ledger.Codec;
import io.causeline.ledger.StoredRules;
import io.causeline.ledger.disk.Database;
import io.causeline.ledger.layout.Layout;
import io.causeline.ledger.layout.Layout.StoredGap;
import io.causeline.ledger.migration.OldEntries;
import io.causeline.report.Gap;
import io.causeline.report.KnownPeer;
import io.causeline.report.NodeState;
import io.causeline.report.PeerBook;
import io.causeline.wire.Digest;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Joins the {@link PeerBook} to the ledger's state and database. */
record StoredPeers(State ledger, Database.Writing writing) implements PeerBook.Entry {
  private static final Pattern OLD_REASON = Pattern.compile("peer (\\S+) has no agent");

  static PeerBook read(Database.Reading stored) {
    List<KnownPeer> all = new ArrayList<>();
    stored.ascend(Layout.PEERS, "", (name, json) -> all.add(Codec.read(json, KnownPeer.class)));
    return new PeerBook(all);
  }

  /** Before format 9, only its open gap told of a peer. Its nodes may never be heard again. */
  void takeInOldGaps() {
    if (ledger.head.listsPeers || !OldEntries.listsPeers(ledger.head.entryFormat)) {
      return;
    }
    ledger.head.listsPeers = true;
    for (String id : openLosses()) {
      StoredGap stored = writing.get(Layout.gap(id), StoredGap.class);
      Matcher reason = OLD_REASON.matcher(stored == null ? "" : stored.gap().reason());
      if (reason.lookingAt()) {
        ledger.peers.noteUnwatched(reason.group(1), this);
      }
    }
  }

  @Override
  public long time() {
    return ledger.head.time;
  }

  @Override
  public long checkedThrough() {
    return ledger.head.promisedThrough();
  }

  @Override
  public @Nullable NodeState node(int id) {
    return ledger.roster.get(id);
  }

  @Override
  public Set<String> openLosses() {
    return ledger.head.openLosses;
  }

  @Override
  public List<String> rulesSince(long time) {
    StoredRules rules = ledger.rules.current();
    return Stream.concat(
            rules.rules().stream()
                .filter(rule -> rule.on() || rules.appliedAt() > time)
                .map(StoredRules.Installed::name),
            rules.removed().stream()
                .filter(rule -> rule.removedAt() > time)
                .map(StoredRules.Removed::name))
        .distinct()
        .toList();
  }

  @Override
  public String digest(String peer) {
    return Digest.of(peer);
  }

  @Override
  public void state(Gap gap) {
    new GapWriter(ledger.head, writing).add(gap);
  }

  @Override
  public void store(String name, @Nullable KnownPeer peer) {
    UnheardTime.followPeers(ledger);
    if (peer == null) {
      writing.delete(Layout.PEERS + digest(name));
    } else {
      writing.put(Layout.PEERS + digest(name), peer);
    }
  }
}
