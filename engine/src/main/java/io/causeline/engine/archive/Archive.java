package io.causeline.engine.archive;

import io.causeline.engine.host.ArchiveFiles;
import io.causeline.engine.protocol.Holdings;
import io.causeline.wire.Slices;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntPredicate;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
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
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One monitor's old slices. One thread uses it. Nothing is synced: what a crash or the disk has
 * spoilt is either not held or fails to be read, and neither passes for an answer.
 *
 * <p>Volumes are dropped by the time of their slices. Copies that are fetched from other monitors
 * are far older than the slices that come meanwhile, so they have volumes of their own.
 */
public final class Archive {
  /** So many catalogs of one level are merged into one of the next. */
  private static final int MERGED_AT_ONCE = 32;

  /** With three copies on five monitors, a catalog of this level lists an hour and a half. */
  private static final int LEVEL_MAX = 3;

  private static final long VOLUME_BYTES_MAX = 256 << 20;
  private static final long VOLUME_BYTES_MIN = 8 << 20;
  private static final int VOLUME_SLICES_MAX = 1024;
  private static final int VOLUMES_MIN = 16;
  private static final int HEAP_BYTES_PER_SLICE = 90;

  /** Within these limits, a volume of fetched slices spans a sixteenth of their age. */
  private static final int FETCHED_SPAN_MIN = 64;

  private static final int FETCHED_SPAN_MAX = 8_192;

  private final ArchiveFiles files;
  private final ChecksummedPages pages;
  private final long bytesMax;
  private final long slicesMax;

  /** By the serial of their first slice. */
  private final NavigableMap<Long, Volume> volumes = new TreeMap<>();

  private final Map<String, Long> sizes = new HashMap<>();
  private final List<Catalog> catalogs = new ArrayList<>();
  private final List<Merge> merges = new ArrayList<>();
  private long bytes;
  private long bytesDropped;
  private long slicesStored;
  private long nextSerial;

  private @Nullable Volume ofNewSlices;
  private @Nullable Volume ofFetchedSlices;
  private long newestSlice;
  private long expiredBefore;

  /** Slices before this one have been dropped for room. */
  private long pushedOutBefore;

  private long damageFound;

  private static final class Volume {
    final long serial;
    long firstSlice = Long.MAX_VALUE;
    long lastSlice;
    int slices;

    /** Where the next slice goes. At 0 it takes no more. */
    long end;

    Volume(long serial) {
      this.serial = serial;
    }
  }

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
        volumes.computeIfAbsent(Long.parseLong(name.replace(Volumes.SUFFIX, "")), Volume::new);
      } else if (name.endsWith(Catalog.SUFFIX) && !Volumes.isKeysName(name)) {
        loadCatalog(name, found.get(name));
      }
    }
    dropMergedCatalogs();
    readEndsOfVolumes();
    catalogs.sort(Comparator.comparingLong(catalog -> catalog.firstSerial));
    catalogs.forEach(catalog -> catalog.slices.forEach(this::noteInVolume));
    forgetLostVolumes(List.copyOf(catalogs));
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

  /** Finds the slices that no merged catalog lists, and those that one lists in vain. */
  private void readEndsOfVolumes() {
    long mergedBefore = nextSerial;
    Map<Long, List<Stored>> listed =
        catalogs.stream()
            .flatMap(catalog -> catalog.slices.stream())
            .collect(Collectors.groupingBy(Stored::volume));
    Map<Long, Long> wholeUpTo = new HashMap<>();
    for (long volume : volumes.keySet()) {
      long end = ChecksummedPages.endOf(sizeOf(volume));
      List<Stored> known = listed.getOrDefault(volume, List.of());
      boolean isAsListed = !known.isEmpty() && endsAt(known.get(known.size() - 1), end);
      wholeUpTo.put(volume, isAsListed ? end : loadUncatalogued(volume, end, mergedBefore));
    }
    for (Catalog catalog : catalogs) {
      for (int number = 0; number < catalog.slices.size(); number++) {
        Stored slice = catalog.slices.get(number);
        if (slice.start() >= wholeUpTo.getOrDefault(slice.volume(), 0L)) {
          catalog.noteDamage(number);
        }
      }
    }
  }

  private boolean endsAt(Stored slice, long end) {
    try {
      return ChecksummedPages.roundUp(slice.address() + Volumes.contentBytes(pages, slice)) == end;
    } catch (IOException unreadable) {
      return false;
    }
  }

  /** Returns the address from which the volume's slices are known to be cut off. */
  private long loadUncatalogued(long volume, long end, long mergedBefore) {
    nextSerial = Math.max(nextSerial, volume + 1);
    try {
      for (long at = 0, serial = volume; at < end; serial++) {
        Volumes.Placed placed = Volumes.read(pages, volume, at, serial);
        nextSerial = Math.max(nextSerial, placed.catalog().nextSerial);
        if (placed.end() > end) {
          return at;
        }
        at = placed.end();
        Postings own = placed.catalog().postings;
        boolean hasKeys = ChecksummedPages.endOf(sizes.getOrDefault(own.file(), 0L)) >= own.bytes();
        if (placed.catalog().firstSerial >= mergedBefore && hasKeys) {
          catalogs.add(placed.catalog());
        }
      }
    } catch (IOException unreadable) {
      // Of the rest of the volume, only what a merged catalog lists is held.
    }
    return end;
  }

  /** How near it is to the nearer of its limits on the disk and on the heap, from 0 to 1. */
  public double fullness() {
    return Math.max(
        (double) bytes / Math.max(1, bytesMax), (double) slicesHeld() / Math.max(1, slicesMax));
  }

  public long heapBytes() {
    return slicesHeld() * HEAP_BYTES_PER_SLICE;
  }

  private long slicesHeld() {
    return catalogs.stream().mapToLong(Catalog::heldCount).sum();
  }

  /** What has come and gone since it was opened. */
  public record Turnover(long slicesStored, long bytesDropped) {}

  public Turnover turnover() {
    return new Turnover(slicesStored, bytesDropped);
  }

  public long bytes() {
    return bytes;
  }

  /** The earliest slice that it holds and after which it has dropped none, or 0. */
  public long firstSlice() {
    return catalogs.stream()
        .mapToLong(catalog -> Math.max(catalog.firstHeld, pushedOutBefore))
        .min()
        .orElse(0);
  }

  /** An earlier slice is not worth fetching, since it would be the next to go. */
  public long keepsFrom() {
    return Math.max(expiredBefore, pushedOutBefore);
  }

  /** Says that there is room again for what was dropped. */
  public void regainRoom() {
    pushedOutBefore = 0;
  }

  /** Stores a slice that has just been linked, unless it is here with all its pieces. */
  public void add(Stored.Head head, SliceKeys keys, Content content) throws IOException {
    if (!hasSound(head, anyNode -> true)) {
      ofNewSlices = orNext(ofNewSlices);
      append(ofNewSlices, head, keys, content);
    }
  }

  /** The next new slice begins a volume. */
  public void endVolume() {
    ofNewSlices = null;
  }

  /** Stores another monitor's copy, unless one with all its pieces is here. */
  public void addFetched(Stored.Head head, SliceKeys keys, Content content) throws IOException {
    if (head.lastSlice() < keepsFrom() || hasSound(head, node -> !head.lacking().contains(node))) {
      return;
    }
    Volume last = ofFetchedSlices;
    ofFetchedSlices = orNext(last != null && isNear(last, head) ? last : null);
    append(ofFetchedSlices, head, keys, content);
  }

  private boolean hasSound(Stored.Head head, IntPredicate nodes) {
    return soundHoldings(head.slice(), head.lastSlice())
        .cover(head.slice(), head.lastSlice(), nodes);
  }

  private boolean isNear(Volume volume, Stored.Head head) {
    long first = Math.min(volume.firstSlice, head.slice());
    long span = Math.max(volume.lastSlice, head.lastSlice()) - first;
    return span <= FETCHED_SPAN_MIN
        || span <= Math.min(FETCHED_SPAN_MAX, (newestSlice - first) / VOLUMES_MIN);
  }

  /** Volumes are dropped whole, so each is a small part of what a full disk has let it hold. */
  private long volumeBytes() {
    long part = Math.max(VOLUME_BYTES_MIN, bytes / VOLUMES_MIN);
    return Math.min(Math.min(VOLUME_BYTES_MAX, part), bytesMax / VOLUMES_MIN);
  }

  /** That volume if it takes more slices, or else a new one. */
  private Volume orNext(@Nullable Volume volume) {
    return volume != null
            && volume.end > 0
            && volume.end < volumeBytes()
            && volume.slices < VOLUME_SLICES_MAX
        ? volume
        : volumes.computeIfAbsent(nextSerial, Volume::new);
  }

  private void append(Volume volume, Stored.Head head, SliceKeys keys, Content content)
      throws IOException {
    long at = volume.end;
    // If the write fails, nothing more is added to this volume.
    volume.end = 0;
    String keysFile = Volumes.keysName(nextSerial);
    Volumes.Placed placed;
    try {
      placed = Volumes.append(pages, volume.serial, at, nextSerial++, head, keys, content);
    } catch (IOException failure) {
      delete(keysFile);
      if (volume.slices == 0) {
        drop(volume);
      }
      throw failure;
    }
    resize(keysFile, ChecksummedPages.fileBytes(keys.pages().length));
    volume.end = placed.end();
    slicesStored++;
    resize(Volumes.name(volume.serial), ChecksummedPages.fileBytes(volume.end));
    catalogs.add(placed.catalog());
    noteInVolume(placed.catalog().slices.get(0));
    while (!volumes.isEmpty() && fullness() > 1) {
      dropOldest();
    }
    merge(2 * keys.count() / Merge.POSTINGS_PER_STEP + 1);
  }

  private void noteInVolume(Stored stored) {
    Volume volume = volumes.get(stored.volume());
    if (volume != null) {
      volume.slices++;
      volume.firstSlice = Math.min(volume.firstSlice, stored.head().slice());
      volume.lastSlice = Math.max(volume.lastSlice, stored.head().lastSlice());
      newestSlice = Math.max(newestSlice, volume.lastSlice);
    }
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
            damageFound++;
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
    merged.inheritFrom(merge.inputs);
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
    expiredBefore = slice;
    for (Volume volume : volumes.values().stream().filter(it -> it.lastSlice < slice).toList()) {
      drop(volume);
    }
  }

  /** Drops the volume whose slices end earliest, and returns whether there was one. */
  public boolean dropOldest() throws IOException {
    Optional<Volume> oldest = oldest();
    if (oldest.isPresent()) {
      pushedOutBefore = Math.max(pushedOutBefore, oldest.get().lastSlice + 1);
      drop(oldest.get());
    }
    return oldest.isPresent();
  }

  /**
   * Drops the oldest volumes until it owes the ledger no room, and returns whether it dropped any.
   * It keeps them if all together would be too little, and keeps all slices after {@code last}.
   */
  public boolean dropOwed(long last) throws IOException {
    long before = bytes;
    long owed = files.owedBytes();
    while (owed > 0 && owed <= bytes && oldest().filter(it -> it.lastSlice <= last).isPresent()) {
      dropOldest();
      owed = files.owedBytes();
    }
    return bytes < before;
  }

  /** The last slice of the oldest volumes that together have so many bytes. */
  public long lastSliceOfOldest(long wantedBytes) {
    List<Volume> byAge = new ArrayList<>(volumes.values());
    byAge.sort(Comparator.comparingLong(volume -> volume.lastSlice));
    long left = wantedBytes;
    for (Volume volume : byAge) {
      left -= sizeOf(volume.serial);
      if (left <= 0) {
        return volume.lastSlice;
      }
    }
    return newestSlice;
  }

  /** The size of the volume that {@link #dropOldest} would drop. */
  public long oldestBytes() {
    return oldest().map(volume -> sizeOf(volume.serial)).orElse(0L);
  }

  private Optional<Volume> oldest() {
    return volumes.values().stream().min(Comparator.comparingLong(volume -> volume.lastSlice));
  }

  private long sizeOf(long volume) {
    return sizes.getOrDefault(Volumes.name(volume), 0L);
  }

  private void forgetLostVolumes(List<Catalog> among) throws IOException {
    for (Catalog catalog : among) {
      giveUp(catalog, number -> !volumes.containsKey(catalog.slices.get(number).volume()));
    }
  }

  /** Forgets the damaged copies that sound ones have replaced, so that no question reads them. */
  public void forgetReplaced() throws IOException {
    for (Catalog catalog : catalogs.stream().filter(Catalog::hasDamage).toList()) {
      Holdings unreplaced = unreplacedIn(catalog);
      giveUp(
          catalog,
          number -> {
            Stored.Head head = catalog.slices.get(number).head();
            return !catalog.isSound(number)
                && !unreplaced.hasAny(head.lacking(), head.slice(), head.lastSlice());
          });
    }
  }

  private Holdings unreplacedIn(Catalog catalog) {
    return catalog
        .holdingsOf(number -> !catalog.isSound(number))
        .without(soundHoldings(catalog.firstSlice, catalog.lastSlice));
  }

  private void giveUp(Catalog catalog, IntPredicate isGone) throws IOException {
    catalog.giveUp(isGone);
    if (catalog.heldCount() == 0) {
      drop(catalog);
    }
  }

  private void drop(Volume volume) throws IOException {
    volume.end = 0;
    volumes.remove(volume.serial);
    long before = bytes;
    forgetLostVolumes(catalogsOf(volume.firstSlice, volume.lastSlice));
    delete(Volumes.name(volume.serial));
    bytesDropped += before - bytes;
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

  private List<Catalog> catalogsOf(long first, long last) {
    return catalogs.stream()
        .filter(catalog -> catalog.firstSlice <= last && catalog.lastSlice >= first)
        .toList();
  }

  /** Adds the slices in {@code first..last} that may have a key. */
  public void find(long key, long first, long last, Collection<Stored> into) throws IOException {
    for (Catalog catalog : catalogsOf(first, last)) {
      IntSet numbers = new IntLinkedOpenHashSet(0);
      try {
        catalog.postings.find(pages, key, numbers);
      } catch (IOException unreadable) {
        damageFound += catalog.noteDamagedKeys() ? 1 : 0;
        throw unreadable;
      }
      numbers
          .intStream()
          .filter(catalog::holds)
          .mapToObj(catalog.slices::get)
          .filter(stored -> stored.head().slice() >= first && stored.head().slice() <= last)
          .forEach(into::add);
    }
  }

  /** Of the slices in {@code first..last}, the one that was stored first. */
  public Optional<Stored> firstStored(long first, long last) {
    return catalogsOf(first, last).stream()
        .flatMap(catalog -> catalog.held().mapToObj(catalog.slices::get))
        .filter(stored -> stored.head().slice() >= first && stored.head().slice() <= last)
        .findFirst();
  }

  /** Every copy that holds any of {@code first..last}. */
  public List<Stored> overlapping(long first, long last) {
    return catalogsOf(first, last).stream()
        .flatMap(catalog -> catalog.held().mapToObj(catalog.slices::get))
        .filter(stored -> stored.head().lastSlice() >= first && stored.head().slice() <= last)
        .toList();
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

  /** As {@link #holdings}, without the copies in which damage has been found. */
  public Holdings soundHoldings(long first, long last) {
    Holdings held = new Holdings();
    catalogsOf(first, last).forEach(catalog -> held.addAll(catalog.sound(), first, last));
    return held;
  }

  /** Those of some slices of which it has no sound copy. */
  public Holdings lacking(Holdings slices) {
    Holdings left = slices;
    for (Catalog catalog : catalogs) {
      if (left.hasAny(catalog.firstSlice, catalog.lastSlice)) {
        left = left.without(catalog.sound());
      }
    }
    return left;
  }

  /** The slices that are here only as damaged copies. Their intact parts still answer questions. */
  public Holdings damagedHoldings() {
    Holdings held = new Holdings();
    catalogs.stream()
        .filter(Catalog::hasDamage)
        .forEach(catalog -> held.addAll(unreplacedIn(catalog), 0, Long.MAX_VALUE));
    return held;
  }

  /** It grows whenever a read finds that a copy is not sound. */
  public long damageFound() {
    return damageFound;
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
    try {
      return pages.read(Volumes.name(slice.volume()), slice.address() + offset, length);
    } catch (IOException unreadable) {
      noteDamage(slice);
      throw unreadable;
    }
  }

  public int contentBytes(Stored slice) throws IOException {
    try {
      return Volumes.contentBytes(pages, slice);
    } catch (IOException unreadable) {
      noteDamage(slice);
      throw unreadable;
    }
  }

  private void noteDamage(Stored slice) {
    for (Catalog catalog : catalogsOf(slice.head().slice(), slice.head().slice())) {
      int number = catalog.slices.indexOf(slice);
      damageFound += number >= 0 && catalog.noteDamage(number) ? 1 : 0;
    }
    Volume volume = volumes.get(slice.volume());
    if (volume != null) {
      // A further slice could refer to the damaged bytes.
      volume.end = 0;
    }
  }

  /** The newest of the wanted copies that can be read. */
  public List<Stored> newestOf(Holdings wanted, int most) {
    return catalogs.stream()
        .filter(catalog -> wanted.hasAny(catalog.firstSlice, catalog.lastSlice))
        .flatMap(it -> it.held().filter(it::isReadable).mapToObj(it.slices::get))
        .filter(it -> wanted.hasAny(it.head().lacking(), it.head().slice(), it.head().lastSlice()))
        .sorted(Comparator.comparingLong(stored -> -stored.head().slice()))
        .limit(most)
        .toList();
  }

  /** A reading of all that is here now, the last that was stored first. */
  public Proofreading proofread(Proofreading.SliceReader reader) {
    return new Proofreading(this, reader, nextSerial);
  }

  /** The last catalog that begins before a serial. */
  Optional<Catalog> catalogBefore(long serial) {
    return catalogs.stream().filter(it -> it.firstSerial < serial).reduce((one, later) -> later);
  }

  /** Reads some pages of a catalog's postings, only to find damage. */
  void proofreadKeys(Catalog catalog, long firstPage, int count) {
    try {
      catalog.postings.read(pages, firstPage, count, new LongArrayList());
    } catch (IOException unreadable) {
      damageFound += catalog.noteDamagedKeys() ? 1 : 0;
    }
  }
}
