package io.causeline.engine.archive;

import io.causeline.engine.host.ArchiveFiles;
import io.causeline.engine.protocol.Holdings;
import io.causeline.wire.Slices;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * One monitor's old slices. One thread uses it. Nothing is synced: what a crash or the disk has
 * spoilt is either not held or fails to be read, and neither passes for an answer.
 */
public final class Archive {
  /** So many catalogs of one level are merged into one of the next. */
  private static final int MERGED_AT_ONCE = 32;

  /** With three copies on five monitors, a catalog of this level lists an hour and a half. */
  private static final int LEVEL_MAX = 3;

  private static final long VOLUME_BYTES_MAX = 256 << 20;
  private static final int VOLUME_SLICES_MAX = 1024;
  private static final int VOLUMES_MIN = 16;
  private static final int HEAP_BYTES_PER_SLICE = 90;

  private final ArchiveFiles files;
  private final ChecksummedPages pages;
  private final long bytesMax;
  private final long slicesMax;

  /** The last slice of each volume, by the serial of its first. */
  private final NavigableMap<Long, Long> volumes = new TreeMap<>();

  private final Map<String, Long> sizes = new HashMap<>();
  private final List<Catalog> catalogs = new ArrayList<>();
  private final List<Merge> merges = new ArrayList<>();
  private long bytes;
  private long nextSerial;

  /** Where the next slice goes in the last volume. At 0 it begins a new one. */
  private long address;

  /** Gives a slice's bytes once their place is known. They may refer to earlier ones there. */
  public interface Content {
    List<ByteBuffer> at(long volume, long address);
  }

  /** Takes up what an earlier run has left, as far as that is intact. */
  public Archive(ArchiveFiles files, long bytesMax, long heapBytesMax) throws IOException {
    slicesMax = heapBytesMax / HEAP_BYTES_PER_SLICE;
    this.files = files;
    this.bytesMax = bytesMax;
    pages = new ChecksummedPages(files);
    Map<String, Long> found = files.list();
    found.forEach(this::resize);
    for (String name : found.keySet()) {
      if (name.matches("\\d{1,18}\\" + Volumes.SUFFIX)) {
        volumes.put(Long.parseLong(name.replace(Volumes.SUFFIX, "")), 0L);
      } else if (name.endsWith(Catalog.SUFFIX) && !Volumes.isKeysName(name)) {
        loadCatalog(name, found.get(name));
      }
    }
    dropMergedCatalogs();
    for (long volume : volumes.keySet()) {
      loadUncatalogued(volume);
    }
    catalogs.forEach(catalog -> catalog.slices.forEach(this::noteInVolume));
    dropCatalogsOfLostVolumes();
    Set<String> unused = new TreeSet<>(sizes.keySet());
    catalogs.forEach(catalog -> unused.remove(catalog.postings.file()));
    for (String name : unused) {
      if (Volumes.isKeysName(name)) {
        delete(name);
      }
    }
  }

  private void loadCatalog(String name, long size) throws IOException {
    try {
      catalogs.add(Catalog.read(pages, name, size));
    } catch (IOException unfinished) {
      delete(name);
    }
  }

  /** A run may have ended between a merge and the deletion of its inputs. */
  private void dropMergedCatalogs() throws IOException {
    catalogs.sort(
        Comparator.<Catalog>comparingLong(catalog -> catalog.firstSerial)
            .thenComparingInt(catalog -> -catalog.level));
    for (Catalog catalog : List.copyOf(catalogs)) {
      if (catalog.firstSerial < nextSerial) {
        drop(catalog);
      }
      nextSerial = Math.max(nextSerial, catalog.nextSerial);
    }
  }

  private void loadUncatalogued(long volume) {
    Long next = volumes.higherKey(volume);
    long end = ChecksummedPages.endOf(sizes.getOrDefault(Volumes.name(volume), 0L));
    long serial = volume;
    try {
      for (long at = 0; at < end && (next == null || next > nextSerial); serial++) {
        Volumes.Placed placed = Volumes.read(pages, volume, at, serial);
        at = placed.end();
        Postings own = placed.catalog().postings;
        boolean hasKeys = ChecksummedPages.endOf(sizes.getOrDefault(own.file(), 0L)) >= own.bytes();
        if (serial >= nextSerial && at <= end && hasKeys) {
          catalogs.add(placed.catalog());
        }
      }
    } catch (IOException cutShort) {
      // The rest of the volume is not held.
    }
    nextSerial = Math.max(nextSerial, Math.max(serial, volume + 1));
  }

  /** How near it is to the nearer of its limits on the disk and on the heap, from 0 to 1. */
  public double fullness() {
    long slices = volumes.isEmpty() ? 0 : nextSerial - volumes.firstKey();
    return Math.max(
        (double) bytes / Math.max(1, bytesMax), (double) slices / Math.max(1, slicesMax));
  }

  public long bytes() {
    return bytes;
  }

  /** The earliest slice that it holds, or 0. */
  public long firstSlice() {
    return catalogs.stream().mapToLong(catalog -> catalog.firstHeld).min().orElse(0);
  }

  /** Stores a slice, unless it is here with all its pieces. */
  public void add(Stored.Head head, SliceKeys keys, Content content) throws IOException {
    if (holdings(head.slice(), head.lastSlice())
        .cover(head.slice(), head.lastSlice(), anyNode -> true)) {
      return;
    }
    if (address >= Math.min(VOLUME_BYTES_MAX, bytesMax / VOLUMES_MIN)
        || volumes.isEmpty()
        || nextSerial - volumes.lastKey() >= VOLUME_SLICES_MAX) {
      address = 0;
    }
    if (address == 0) {
      volumes.put(nextSerial, head.lastSlice());
    }
    long volume = volumes.lastKey();
    long at = address;
    // If the write fails, nothing more is added to this volume.
    address = 0;
    String keysFile = Volumes.keysName(nextSerial);
    Volumes.Placed placed;
    try {
      placed = Volumes.append(pages, volume, at, nextSerial++, head, keys, content);
    } catch (IOException failure) {
      delete(keysFile);
      throw failure;
    }
    resize(keysFile, ChecksummedPages.fileBytes(keys.pages().length));
    address = placed.end();
    resize(Volumes.name(volume), ChecksummedPages.fileBytes(address));
    catalogs.add(placed.catalog());
    noteInVolume(placed.catalog().slices.get(0));
    while (!volumes.isEmpty() && fullness() > 1) {
      dropOldest();
    }
    merge(2 * keys.count() / Merge.POSTINGS_PER_STEP + 1);
  }

  private void noteInVolume(Stored stored) {
    volumes.computeIfPresent(
        stored.volume(), (unused, last) -> Math.max(last, stored.head().lastSlice()));
  }

  /** Each level goes on faster than slices come, so no merge is ever far behind. */
  private void merge(int steps) throws IOException {
    for (int first = 0, at = 0; at < catalogs.size(); at++) {
      Catalog catalog = catalogs.get(at);
      int level = catalog.level;
      first = catalogs.get(first).level == level ? first : at;
      if (at - first + 1 == MERGED_AT_ONCE
          && level < LEVEL_MAX
          && merges.stream().noneMatch(merge -> merge.inputs.get(0).level == level)) {
        merges.add(new Merge(pages, List.copyOf(catalogs.subList(first, at + 1))));
      }
    }
    for (Merge merge : List.copyOf(merges)) {
      try {
        for (int left = steps; left > 0 && merges.contains(merge); left--) {
          if (merge.step()) {
            finish(merge);
          }
        }
      } catch (ChecksummedPages.Damage damage) {
        // A catalog that cannot be read would stop all merging at its level.
        for (Catalog input : merge.inputs) {
          if (input.postings.file().equals(damage.file)) {
            drop(input);
          }
        }
        throw damage;
      } catch (IOException failure) {
        cancel(merge);
        throw failure;
      }
    }
  }

  private void finish(Merge merge) throws IOException {
    Catalog merged = merge.result();
    resize(merge.file, ChecksummedPages.fileBytes(merged.finish(pages)));
    merged.holdFrom(volumes.firstKey());
    merges.remove(merge);
    catalogs.add(catalogs.indexOf(merge.inputs.get(0)), merged);
    for (Catalog input : merge.inputs) {
      drop(input);
    }
  }

  private void cancel(Merge merge) throws IOException {
    merges.remove(merge);
    delete(merge.file);
  }

  /** Drops the volumes whose slices are all before this one. */
  public void dropBefore(long slice) throws IOException {
    while (!volumes.isEmpty() && volumes.firstEntry().getValue() < slice) {
      dropOldest();
    }
  }

  /** Drops the oldest volume, if there is one. */
  public void dropOldest() throws IOException {
    if (!volumes.isEmpty()) {
      long volume = volumes.pollFirstEntry().getKey();
      dropCatalogsOfLostVolumes();
      delete(Volumes.name(volume));
    }
  }

  private void dropCatalogsOfLostVolumes() throws IOException {
    long first = volumes.isEmpty() ? Long.MAX_VALUE : volumes.firstKey();
    for (Catalog catalog : List.copyOf(catalogs)) {
      if (catalog.slices.get(catalog.slices.size() - 1).volume() < first) {
        drop(catalog);
      } else if (catalog.slices.get(0).volume() < first) {
        catalog.holdFrom(first);
      }
    }
  }

  private void drop(Catalog catalog) throws IOException {
    catalogs.remove(catalog);
    for (Merge merge : List.copyOf(merges)) {
      if (merge.inputs.contains(catalog)) {
        cancel(merge);
      }
    }
    if (catalog.postings.file().endsWith(Catalog.SUFFIX)) {
      delete(catalog.postings.file());
    }
  }

  private void delete(String name) throws IOException {
    files.delete(name);
    bytes -= Objects.requireNonNullElse(sizes.remove(name), 0L);
  }

  private void resize(String name, long size) {
    bytes += size - Objects.requireNonNullElse(sizes.put(name, size), 0L);
  }

  /** Adds the slices in {@code first..last} that may have a key. */
  public void find(long key, long first, long last, Collection<Stored> into) throws IOException {
    for (Catalog catalog : catalogs) {
      if (catalog.firstSlice <= last && catalog.lastSlice >= first) {
        IntSet numbers = new IntLinkedOpenHashSet(0);
        catalog.postings.find(pages, key, numbers);
        numbers
            .intStream()
            .mapToObj(catalog.slices::get)
            .filter(stored -> isKeptWithin(stored, first, last))
            .forEach(into::add);
      }
    }
  }

  /** Of the slices in {@code first..last}, the one that was stored first. */
  public Optional<Stored> firstStored(long first, long last) {
    return catalogs.stream()
        .filter(catalog -> catalog.firstSlice <= last && catalog.lastSlice >= first)
        .flatMap(catalog -> catalog.slices.stream())
        .filter(stored -> isKeptWithin(stored, first, last))
        .findFirst();
  }

  /** Every copy that holds any of {@code first..last}. */
  public List<Stored> overlapping(long first, long last) {
    return catalogs.stream()
        .filter(catalog -> catalog.firstSlice <= last && catalog.lastSlice >= first)
        .flatMap(catalog -> catalog.slices.stream())
        .filter(stored -> stored.head().lastSlice() >= first && isKeptWithin(stored, 0, last))
        .toList();
  }

  private boolean isKeptWithin(Stored stored, long first, long last) {
    long slice = stored.head().slice();
    return slice >= first && slice <= last && stored.volume() >= volumes.firstKey();
  }

  /** Adds at least those of {@code first..last} that are here, as spare copies or as the others. */
  public void addHoldings(long first, long last, boolean spare, Holdings into) {
    for (Catalog catalog : catalogs) {
      if (catalog.firstSlice <= last && catalog.lastSlice >= first) {
        into.addAll(spare ? catalog.spares : catalog.holdings, first, last);
      }
    }
  }

  /** At least those of {@code first..last} that are here in any form. */
  public Holdings holdings(long first, long last) {
    Holdings held = new Holdings();
    addHoldings(first, last, false, held);
    addHoldings(first, last, true, held);
    return held;
  }

  /** A slice before which no record has this clock or a later one, or 0 if none is known. */
  public long firstReaching(long clock) {
    long slice = Slices.of(clock);
    long best = 0;
    for (int at = catalogs.size() - 1; at >= 0; at--) {
      Catalog catalog = catalogs.get(at);
      if (catalog.firstSlice <= slice && catalog.lastSlice > best) {
        for (Stored stored : catalog.slices) {
          Stored.Head head = stored.head();
          if (head.slice() <= slice && head.latestEarlier() < clock && head.lacking().isEmpty()) {
            best = Math.max(best, Math.min(slice, head.lastSlice()));
          }
        }
      }
    }
    return best;
  }

  /** Reads a part of a slice's content. A negative offset reaches into earlier slices. */
  public byte[] read(Stored slice, long offset, int length) throws IOException {
    return pages.read(Volumes.name(slice.volume()), slice.address() + offset, length);
  }

  public int contentBytes(Stored slice) throws IOException {
    return Volumes.contentBytes(pages, slice);
  }

  /** The last that were stored of the wanted slices. */
  public List<Stored> newestOf(Holdings wanted, int most) {
    List<Stored> found = new ArrayList<>();
    for (int at = catalogs.size() - 1; at >= 0 && found.size() < most; at--) {
      Catalog catalog = catalogs.get(at);
      int count = wanted.hasAny(catalog.firstSlice, catalog.lastSlice) ? catalog.slices.size() : 0;
      while (--count >= 0 && found.size() < most) {
        Stored stored = catalog.slices.get(count);
        if (stored.volume() >= volumes.firstKey()
            && wanted.hasAny(stored.head().slice(), stored.head().lastSlice())) {
          found.add(stored);
        }
      }
    }
    return found;
  }
}
