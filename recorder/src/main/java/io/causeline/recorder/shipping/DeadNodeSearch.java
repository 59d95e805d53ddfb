package io.causeline.recorder.shipping;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.causeline.recorder.KeyedHash;
import io.causeline.recorder.Log;
import io.causeline.recorder.RecorderConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Looks for the files of JVMs that have died, and has each one's {@link DeadNode} ship them. */
final class DeadNodeSearch {
  /** In place of a cluster: whichever the monitors turn out to be. */
  static final long ANY_CLUSTER = 0;

  private static final long SEARCH_EVERY = SECONDS.toNanos(1);
  private static final int AT_ONCE_MAX = 3;

  private final RecorderConfig config;
  private final RingFolders rings;
  private final Dialer dialer;
  private final Supplier<List<String>> monitors;
  private final List<DeadNode> shipping = new ArrayList<>();
  private long searchAt = System.nanoTime();
  private boolean mapsDeletedFile;
  private String lastWarning = "";

  DeadNodeSearch(
      RecorderConfig config, RingFolders rings, Dialer dialer, Supplier<List<String>> monitors) {
    this.config = config;
    this.rings = rings;
    this.dialer = dialer;
    this.monitors = monitors;
  }

  void work(long now, long cluster) {
    if (now - searchAt >= 0) {
      searchAt = now + SEARCH_EVERY;
      if (mapsDeletedFile && shipping.isEmpty()) {
        // Only a collection unmaps it, and frees its memory. This is never the application's JVM.
        mapsDeletedFile = false;
        System.gc();
      }
      try {
        search(cluster);
      } catch (IOException e) {
        warn(e);
      }
    }
    if (!shipping.isEmpty() && shipping.removeIf(node -> !goesOn(node, now))) {
      searchAt = now;
    }
  }

  /** A file that cannot be read stays locked, so it is reported once and hides no other. */
  private boolean goesOn(DeadNode node, long now) {
    try {
      return node.work(now);
    } catch (IOException e) {
      node.disconnect();
      warn(e);
      return false;
    }
  }

  private void search(long cluster) throws IOException {
    // To ship such a spool by itself would end its node, and leave the ring's records behind.
    Set<String> spoolsWithRing = new HashSet<>();
    for (Path path : rings.files()) {
      LeftRing ring = LeftRing.open(path);
      Identity node = ring == null ? null : consider(ring, cluster);
      if (node != null) {
        spoolsWithRing.add(SpoolFile.nameOf(node));
      }
    }
    Path folder = config.spoolFolder();
    while (folder != null && shipping.size() < AT_ONCE_MAX) {
      SpoolFile file = SpoolFile.adopt(folder, SpoolFile.namesOf(cluster), spoolsWithRing);
      if (file == null) {
        return;
      }
      ship(file.identity(), new DeadNode.Remains(file, null, null));
    }
  }

  /** Ships the ring, removes it or leaves it. Returns whose it is. */
  private @Nullable Identity consider(LeftRing ring, long cluster) throws IOException {
    boolean dead = ring.tryLock();
    Identity node = ring.node();
    boolean ours = node != null && (cluster == ANY_CLUSTER || cluster == node.cluster());
    if (dead && node != null && ours && shipping.size() < AT_ONCE_MAX) {
      mapsDeletedFile = true;
      var segment = new KilledSegment(ring.segment(), KeyedHash.load(config.hashKey()));
      Path folder = config.spoolFolder();
      SpoolFile file =
          folder == null ? null : SpoolFile.adopt(folder, SpoolFile.nameOf(node), Set.of());
      ship(node, new DeadNode.Remains(file, ring, segment));
    } else if (dead && !ours && (node == null || ring.hasWaitedTooLong())) {
      ring.delete();
    } else {
      ring.close();
    }
    return node;
  }

  private void ship(Identity node, DeadNode.Remains remains) throws IOException {
    shipping.add(DeadNode.found(node, remains, config.localNanos(), dialer, monitors.get()));
  }

  /** Leaves what it has not shipped for another agent. */
  void end() {
    for (DeadNode node : shipping) {
      try {
        node.abandon();
      } catch (IOException e) {
        warn(e);
      }
    }
    shipping.clear();
  }

  private void warn(IOException cause) {
    String warning = "cannot ship what a killed JVM has left: " + cause;
    if (!warning.equals(lastWarning)) {
      lastWarning = warning;
      Log.warn(warning);
    }
  }
}
