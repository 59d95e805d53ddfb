package io.causeline.monitor.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.causeline.engine.host.ArchiveFiles;
import io.causeline.ledger.disk.DiskRoom;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A folder of old slices. Each file's name begins with the cluster's id, since node ids are only
 * the cluster's own.
 */
public final class DiskArchive implements ArchiveFiles, AutoCloseable {
  /** Each question reads every catalog. */
  private static final int KEPT_OPEN = 160;

  private static final int DIRECT_BYTES_MIN = 128 << 10;
  private static final Pattern NAME =
      Pattern.compile("(\\p{XDigit}{1,16})-[\\d-]+\\.(slices|keys)");

  private final DirectWriter direct = new DirectWriter();
  private final Path folder;
  private final String prefix;
  private final LedgerClaim claim;
  private final Map<String, FileChannel> open = new LinkedHashMap<>(16, 0.75f, true);

  public DiskArchive(Path folder, long cluster) {
    this(folder, cluster, new LedgerClaim(() -> 0, () -> 0));
  }

  /** An archive that leaves the ledger as many free bytes as that wants. */
  public DiskArchive(Path folder, long cluster, LedgerClaim claim) {
    this.folder = folder;
    this.claim = claim;
    prefix = prefixOf(cluster);
  }

  /** The cluster whose slices a folder has, or 0. */
  public static long lineageIn(Path folder) {
    return Stream.ofNullable(folder.toFile().list())
        .flatMap(Stream::of)
        .map(NAME::matcher)
        .filter(Matcher::matches)
        .mapToLong(name -> Long.parseUnsignedLong(name.group(1), 16))
        .findAny()
        .orElse(0);
  }

  public boolean isOf(long cluster) {
    return prefix.equals(prefixOf(cluster));
  }

  private static String prefixOf(long cluster) {
    return Long.toHexString(cluster) + "-";
  }

  /** It deletes the files of any other cluster. */
  @Override
  public Map<String, Long> list() throws IOException {
    List<Path> files;
    try (Stream<Path> all = Files.list(Files.createDirectories(folder))) {
      files = all.filter(Files::isRegularFile).toList();
    }
    Map<String, Long> sizes = new TreeMap<>();
    for (Path file : files) {
      String name = file.getFileName().toString();
      if (name.startsWith(prefix)) {
        sizes.put(name.substring(prefix.length()), Files.size(file));
      } else if (NAME.matcher(name).matches()) {
        Files.delete(file);
      }
    }
    return sizes;
  }

  /** Recent batches and checkpoints stop at the reserve itself, so old slices make way for them. */
  @Override
  public Room room() {
    long free = folder.toFile().getUsableSpace();
    long reserve = DiskRoom.bytesToLeave(folder);
    long spare = free - DiskRoom.bytesLeftByArchive(folder);
    // Room that was made for the ledger is none to fetch old slices into.
    long unclaimed = Math.min(spare, Math.max(0, spare - claim.wantedBytes()));
    return new Room(unclaimed, free > reserve + reserve / 4);
  }

  @Override
  public long owedBytes() {
    return claim.owedBytes(folder.toFile().getUsableSpace());
  }

  @Override
  public synchronized void append(String name, byte[] bytes, int length) throws IOException {
    FileChannel file = channel(name, CREATE, READ, WRITE);
    ByteBuffer content = ByteBuffer.wrap(bytes, 0, length);
    // Most of a slice is never read, and filling the file cache with it costs processor time.
    if (length >= DIRECT_BYTES_MIN && name.endsWith(".slices")) {
      direct.write(path(name), file, file.size(), content);
    } else {
      DirectWriter.writeCached(file, file.size(), content);
    }
  }

  @Override
  public synchronized void read(String name, long offset, byte[] into, int length)
      throws IOException {
    FileChannel file = channel(name, READ, WRITE);
    for (ByteBuffer left = ByteBuffer.wrap(into, 0, length); left.hasRemaining(); ) {
      if (file.read(left, offset + left.position()) < 0) {
        throw new EOFException(name + " ends too early");
      }
    }
  }

  private FileChannel channel(String name, OpenOption... options) throws IOException {
    FileChannel file = open.get(name);
    if (file == null) {
      if (open.size() == KEPT_OPEN) {
        closeFile(open.keySet().iterator().next());
      }
      try {
        file = FileChannel.open(path(name), options);
      } catch (NoSuchFileException gone) {
        throw new EOFException(name + " is gone");
      }
      open.put(name, file);
    }
    return file;
  }

  @Override
  public void delete(String name) throws IOException {
    closeFile(name);
    Files.deleteIfExists(path(name));
  }

  @Override
  public synchronized void close() throws IOException {
    for (String name : List.copyOf(open.keySet())) {
      closeFile(name);
    }
  }

  private synchronized void closeFile(String name) throws IOException {
    FileChannel file = open.remove(name);
    if (file != null) {
      file.close();
    }
  }

  private Path path(String name) {
    return folder.resolve(prefix + name);
  }
}
