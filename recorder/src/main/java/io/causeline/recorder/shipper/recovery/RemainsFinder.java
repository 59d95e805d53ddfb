package io.causeline.recorder.shipper.recovery;

import io.causeline.recorder.RecorderConfig;
import io.causeline.recorder.base.Boot;
import io.causeline.recorder.base.KeyedHash;
import io.causeline.recorder.ring.Identity;
import io.causeline.recorder.shipper.spool.Label;
import io.causeline.recorder.shipper.spool.Place;
import io.causeline.recorder.shipper.spool.SavedNode;
import io.causeline.recorder.shipper.spool.SpoolFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the files of dead nodes, and brings each node's ring and spool together. */
public final class RemainsFinder {
  public interface Taker {
    /** Whether the node may belong to this finder's monitors. */
    boolean serves(Identity node);

    /** Returns whether it keeps the files, which it must then close. */
    boolean take(Remains remains);

    /** The same for a dead node's spool that it does not serve. */
    boolean takeForeign(LeftSpool spool, Identity node);

    void cannotShip(String reason);
  }

  private interface Look {
    @Nullable Remains at(Path path) throws IOException;
  }

  private final RecorderConfig config;
  private final boolean readsRings;
  private final RingFolders rings;
  private final Taker taker;

  /** What the present look has opened. */
  private final List<LeftFile> opened = new ArrayList<>();

  /** The tokens in the rings that the present search has seen. Their spools go with those. */
  private final Set<Long> withRing = new HashSet<>();

  /** Spools whose senders this finder has seen alive, and so since this machine booted. */
  private final Set<Path> seenAlive = new HashSet<>();

  public RemainsFinder(RecorderConfig config, RingFolders rings, Taker taker) {
    this.config = config;
    this.taker = taker;
    readsRings = !rings.equals(RingFolders.NONE);
    this.rings = config.spoolFolder() == null ? rings : rings.and(config.spoolFolder());
  }

  public void search() throws IOException {
    withRing.clear();
    if (readsRings) {
      offerEach(rings.files(), this::startingFromRing);
    }
    if (config.spoolFolder() != null) {
      List<Path> spools = RingFolders.list(config.spoolFolder(), SpoolFile.NAMES);
      seenAlive.retainAll(new HashSet<>(spools));
      offerEach(spools, this::startingFromSpool);
    }
  }

  /** A file that cannot be read hides no other. */
  private void offerEach(List<Path> paths, Look look) throws IOException {
    for (Path path : paths) {
      opened.clear();
      try {
        Remains remains = look.at(path);
        if (remains != null && taker.take(remains)) {
          continue;
        }
      } catch (IOException | RuntimeException e) {
        taker.cannotShip(path + ": " + e);
      }
      for (LeftFile file : opened) {
        file.close();
      }
    }
  }

  private <T extends LeftFile> @Nullable T noted(@Nullable T file) {
    if (file != null) {
      opened.add(file);
    }
    return file;
  }

  private @Nullable Remains startingFromRing(Path path) throws IOException {
    LeftRing ring = noted(LeftRing.open(path));
    if (ring == null) {
      return null;
    }
    boolean dead = ring.tryLock();
    SavedNode.Heading heading = ring.heading();
    if (heading == null || !taker.serves(heading.label().node())) {
      if (dead) {
        ring.deleteIfUnclaimed();
      }
      return null;
    }
    Label label = heading.label();
    withRing.add(label.node().token());
    if (!dead) {
      return null;
    }
    Path spoolPath = label.other().find(rings.folders());
    if (spoolPath == null) {
      return remains(ring, heading, null, !hasNoOtherFile(label));
    }
    LeftSpool spool = noted(LeftSpool.open(spoolPath));
    if (spool == null || !spool.tryLock()) {
      return null;
    }
    if (!belongTogether(spool, ring, label.node())) {
      spool.close();
      return remains(ring, heading, null, true);
    }
    return remains(ring, heading, spool, false);
  }

  /** A ring may be another user's, and must not get just any file removed by naming it. */
  private static boolean belongTogether(LeftSpool spool, LeftRing ring, Identity node)
      throws IOException {
    Label label = spool.label();
    return label != null
        ? label.node().token() == node.token()
        : spool.path.endsWith(SpoolFile.nameOf(node))
            && Files.getOwner(spool.path).equals(Files.getOwner(ring.path));
  }

  private @Nullable Remains startingFromSpool(Path path) throws IOException {
    LeftSpool spool = noted(LeftSpool.open(path));
    if (spool == null) {
      return null;
    }
    if (!spool.tryLock()) {
      if (spool.hasLiveWriter()) {
        seenAlive.add(path);
      }
      return null;
    }
    Label label = spool.label();
    if (label == null) {
      taker.cannotShip(path + " no longer says whose it is. Remove it, and use `nodes gone`");
      return null;
    }
    Identity node = label.node();
    if (!taker.serves(node)) {
      if (taker.takeForeign(spool, node)) {
        opened.remove(spool);
      }
      return null;
    }
    if (withRing.contains(node.token())) {
      return null;
    }
    Path ringPath = label.other().find(rings.folders());
    if (ringPath == null) {
      // A node that has run during this boot under another's id is on another machine.
      boolean rebooted = Boot.isAnother(label.boot()) && !seenAlive.contains(path);
      return alone(spool, node, !rebooted && !hasNoOtherFile(label));
    }
    if (ringPath.equals(rings.own()) || !readsRings) {
      return alone(spool, node, !readsRings);
    }
    LeftRing ring = noted(LeftRing.open(ringPath));
    if (ring == null) {
      return null;
    }
    boolean dead = ring.tryLock();
    SavedNode.Heading heading = ring.heading();
    if (heading != null && heading.label().node().token() == node.token()) {
      return dead ? remains(ring, heading, spool, false) : null;
    }
    // Either its JVM has gone on as another node, or the ring cannot be read.
    boolean unreadable = heading == null && !ring.isBlank();
    ring.close();
    return alone(spool, node, unreadable);
  }

  /** For a label whose other file was not found: whether that proves that there is none. */
  private boolean hasNoOtherFile(Label label) {
    return label.other().equals(Place.NONE)
        || (label.boot().equals(Boot.ID) && label.other().isInSight(rings.folders()));
  }

  private Remains remains(
      LeftRing ring, SavedNode.Heading heading, @Nullable LeftSpool spool, boolean lacksSpool) {
    Remains.SegmentReader segment = () -> ring.segment(heading, KeyedHash.load(config.hashKey()));
    return new Remains(heading.label().node(), spool, ring, segment, lacksSpool);
  }

  private static Remains alone(LeftSpool spool, Identity node, boolean lacksRing) {
    return new Remains(node, spool, null, () -> null, lacksRing);
  }
}
