package io.causeline.ledger.service;

import io.causeline.ledger.AuditEntry;
import io.causeline.ledger.Author;
import io.causeline.ledger.Basis;
import io.causeline.ledger.Codec;
import io.causeline.ledger.GivenUpChange;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.LedgerConfig;
import io.causeline.ledger.Lineage;
import io.causeline.ledger.RefusedException;
import io.causeline.ledger.Revocation;
import io.causeline.ledger.SetCompiler;
import io.causeline.ledger.SetEdit;
import io.causeline.ledger.UnavailableException;
import io.causeline.ledger.View;
import io.causeline.ledger.disk.DataFolder;
import io.causeline.ledger.layout.Command;
import io.causeline.ledger.layout.KeptChange;
import io.causeline.ledger.migration.OldUnmerged;
import io.causeline.ledger.raft.Unmerged;
import io.causeline.ledger.store.GivenUpReader;
import io.causeline.ledger.store.Store;
import io.causeline.report.Findings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands the cluster what this monitor had, and a recovery went without. Revocations, reports and
 * gaps only add up, so they always come back. The ledger decides whether edits may, and keeps all
 * else for a person. Doing it twice, or on several monitors, changes nothing more.
 */
final class Merger {
  private static final Logger LOG = LoggerFactory.getLogger(Merger.class);

  private static final long LOOK_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long RETRY_NANOS_MOST = TimeUnit.SECONDS.toNanos(16);
  private static final int IDS_AT_ONCE = 10_000;

  /** The ways into the ledger that only a merge has. */
  interface Door {
    CompletableFuture<?> write(Command command);

    CompletableFuture<?> change(Basis basis, Command command);

    /** As {@link Ledger#submit}, but no gap takes the place of reports while disks are full. */
    CompletableFuture<?> store(Findings findings);
  }

  private final Ledger ledger;
  private final Door door;
  private final DataFolder folder;
  private final Path dir;
  private final String self;
  private final BooleanSupplier hasYetToKeep;
  private long dueNanos = System.nanoTime();
  private long pauseNanos = LOOK_NANOS;

  Merger(
      Ledger ledger,
      Door door,
      DataFolder folder,
      LedgerConfig config,
      BooleanSupplier hasYetToKeep) {
    this.ledger = ledger;
    this.door = door;
    this.folder = folder;
    dir = config.dir();
    self = config.self().name();
    this.hasYetToKeep = hasYetToKeep;
  }

  synchronized void mergeIfDue(SetCompiler compiler) {
    if (System.nanoTime() - dueNanos < 0 || !ledger.view().health().ready()) {
      return;
    }
    try {
      for (Path copy : Unmerged.in(dir)) {
        tell(true);
        Lineage before = ledger.view().lineage();
        merge(copy, compiler);
        // Another recovery meanwhile may have lost the first of it again.
        if (ledger.view().lineage().generation() == before.generation()) {
          folder.delete(copy);
          LOG.info("what a recovery had given up of this monitor's ledger is handed in");
        }
      }
      tell(hasYetToKeep.getAsBoolean() || !Unmerged.in(dir).isEmpty());
      pauseNanos = LOOK_NANOS;
    } catch (IOException | RocksDBException | RuntimeException e) {
      if (pauseNanos < RETRY_NANOS_MOST) {
        LOG.warn("what a recovery gave up is not handed in yet: {}", e.toString());
      }
      pauseNanos = Math.min(2 * pauseNanos, RETRY_NANOS_MOST);
    }
    dueNanos = System.nanoTime() + pauseNanos;
  }

  private void tell(boolean holds) {
    if (holds != ledger.view().storage().givenUp().holders().contains(self)) {
      await(door.write(new Command.SetHolding(self, holds)));
    }
  }

  private void merge(Path copy, SetCompiler compiler) throws IOException, RocksDBException {
    var findings =
        new ReturningFindings(it -> store(() -> door.store(it)), it -> store(() -> door.write(it)));
    if (Files.isDirectory(copy)) {
      Unmerged parting = Unmerged.read(copy);
      try (Store store = Store.ofCopy(copy)) {
        handIn(store.givenUpBy(ledger.archive().proven(), parting.committedEntries()), compiler);
        findings.addFrom(store, parting.sharedThrough(), ledger.archive().proven());
      }
    } else {
      OldUnmerged.read(copy, line -> handIn(line, findings));
    }
    findings.flush();
  }

  /** Revocations go first, since they may concern an edit's author. */
  private void handIn(GivenUpReader.Found found, SetCompiler compiler) {
    String notRevoked = revoke(found.revocations());
    String obstacle = found.obstacle() == null ? notRevoked : found.obstacle();
    String why = obstacle == null ? bringBack(found.edits(), compiler) : obstacle;
    List<String> replaced = found.replaced();
    for (int from = 0; from < replaced.size(); from += IDS_AT_ONCE) {
      List<String> some = replaced.subList(from, Math.min(replaced.size(), from + IDS_AT_ONCE));
      await(door.write(new Command.HandIn(List.of(), some)));
    }
    found.changes().forEach(it -> keep(it.change().why().isEmpty() ? it.because(why) : it));
  }

  /** Gives the reason if the cluster cannot take them, and has kept them for a person. */
  private @Nullable String revoke(List<Revocation> known) {
    Basis basis = basis();
    View view = ledger.view();
    List<Revocation> lacking =
        known.stream().filter(it -> !view.storage().revoked().contains(it.serial())).toList();
    try {
      if (!lacking.isEmpty()) {
        Author author = Author.MONITORS.noting("a recovery had given this up");
        await(ledger.changes(basis, author).revoke(lacking));
      }
      return null;
    } catch (RefusedException e) {
      Revocation first = lacking.get(0);
      String detail = lacking.size() + " certificates";
      var made =
          new AuditEntry(
              0, first.expires(), "(unknown)", null, null, "revoke", null, detail, null, List.of());
      String id = Codec.digest(Codec.write(lacking));
      String why = String.valueOf(e.getMessage());
      keep(
          new KeptChange(
              new GivenUpChange(id, made, why, null, true), id, new Command.Revoke(lacking)));
      return "its author may have been revoked";
    }
  }

  /** Gives the reason if they have not come back. */
  private String bringBack(Map<String, Command.ReturningSet> edits, SetCompiler compiler) {
    Basis basis = basis();
    View view = ledger.view();
    Map<String, String> texts = new TreeMap<>();
    edits.forEach((set, it) -> texts.put(set, Objects.requireNonNull(it.edit().text())));
    texts.entrySet().removeIf(it -> it.getValue().equals(view.rules().textOf(it.getKey())));
    try {
      if (!texts.isEmpty()) {
        var sets = texts.keySet().stream().map(edits::get).toList();
        await(door.change(basis, new Command.BringBack(compiler.compile(texts, view), sets)));
      }
      return "someone has applied its set since";
    } catch (RefusedException e) {
      if (SetEdit.STALE.equals(e.getMessage())) {
        throw e;
      }
      return String.valueOf(e.getMessage());
    }
  }

  /** Such a file does not say whether an edit was committed, so a person decides. */
  private void handIn(OldUnmerged line, ReturningFindings findings) {
    if (line.report() != null) {
      findings.add(line.report());
    } else if (line.gap() != null) {
      findings.add(line.gap());
    } else if (line.set() != null
        && ledger.archive().versionsOf(line.set(), 0).stream()
            .noneMatch(it -> it.appliedAt().equals(line.latest().appliedAt()))) {
      AuditEntry made = line.asEntry();
      String id = GivenUpReader.idOf(made.at(), made.number());
      String text = Objects.requireNonNullElse(line.latest().text(), "");
      keep(
          new KeptChange(
              new GivenUpChange(id, made, GivenUpReader.UNCONFIRMED, text, true), id, null));
    }
  }

  private void keep(KeptChange change) {
    await(door.write(new Command.HandIn(List.of(change), List.of())));
  }

  /** A gap in their place would lose them for good, so they wait for room. */
  private void store(Supplier<CompletableFuture<?>> write) {
    if (ledger.view().storage().fullSince() != 0) {
      throw new UnavailableException("the monitors' disks are too full to store reports");
    }
    await(write.get());
  }

  private Basis basis() {
    long seen = ledger.latestChange();
    return new Basis(ThreadLocalRandom.current().nextLong(), seen, seen);
  }

  private static void await(CompletableFuture<?> write) {
    try {
      write.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
