package io.causeline.recorder.shipping;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.causeline.wire.WireException;
import io.causeline.wire.protocol.AgentMessage;
import io.causeline.wire.protocol.AgentMessages;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What outlives a killed JVM: its node's hello, then the batches that were slow to be acknowledged,
 * as frames of the protocol. While monitors keep up, nothing is written. The JVM holds a lock on
 * the file, which the kernel lifts when it dies, so whoever gets the lock knows that the node is
 * gone.
 *
 * <p>The file is not mapped, since a thread that waits on a mapped page holds up every collection.
 * Nor is it synced: after a power loss, what is missing is a gap.
 */
public final class SpoolFile {
  private static final String SUFFIX = ".spool";

  /** Closing any channel of a file lifts this process's lock on it, so each is opened only once. */
  public static final Set<Path> OPEN = ConcurrentHashMap.newKeySet();

  private final Path path;
  private final FileChannel channel;
  private long helloBytes;

  /** The number after the last batch in the file; -1 if it has none. */
  private long next = -1;

  private SpoolFile(Path path, FileChannel channel) {
    this.path = path;
    this.channel = channel;
  }

  public static Path makeFolder(Path folder) throws IOException {
    return Files.createDirectories(folder, privateTo(folder, "rwx------"));
  }

  static String nameOf(Identity node) {
    return Long.toHexString(node.cluster()) + "-" + node.node() + SUFFIX;
  }

  /** A pattern for the names of a cluster's files. */
  static String namesOf(long cluster) {
    return (cluster == DeadNodeSearch.ANY_CLUSTER ? "*" : Long.toHexString(cluster) + "-*")
        + SUFFIX;
  }

  static SpoolFile create(Path folder, Identity node) throws IOException {
    Path path = makeFolder(folder).toRealPath().resolve(nameOf(node));
    // It gets its name only once it is locked, or a neighbour could take the node for dead.
    Path draft = path.resolveSibling(path.getFileName() + ".new");
    FileChannel channel =
        FileChannel.open(draft, Set.of(CREATE_NEW, READ, WRITE), privateTo(folder, "rw-------"));
    SpoolFile file = new SpoolFile(path, channel);
    OPEN.add(path);
    try {
      channel.lock();
      file.append(node.hello(0, 0, 0, 0, ""));
      file.helloBytes = channel.position();
      Files.move(draft, path);
      return file;
    } catch (IOException e) {
      file.close();
      Files.deleteIfExists(draft);
      throw e;
    }
  }

  /** Takes over one file whose name fits the pattern and whose JVM has died, if there is one. */
  static @Nullable SpoolFile adopt(Path folder, String names, Set<String> except)
      throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder.toRealPath(), names)) {
      for (Path path : files) {
        boolean wanted = !except.contains(path.getFileName().toString());
        SpoolFile file = wanted && OPEN.add(path) ? tryLock(path) : null;
        if (file != null) {
          return file;
        }
      }
    }
    return null;
  }

  private static @Nullable SpoolFile tryLock(Path path) throws IOException {
    SpoolFile file;
    try {
      file = new SpoolFile(path, FileChannel.open(path, READ, WRITE));
    } catch (NoSuchFileException | AccessDeniedException notOurs) {
      OPEN.remove(path);
      return null;
    }
    if (file.channel.tryLock() != null && Files.exists(path)) {
      return file;
    }
    file.close();
    return null;
  }

  long size() throws IOException {
    return channel.size();
  }

  Identity identity() throws IOException {
    if (!(AgentMessages.read(fromStart()) instanceof AgentMessage.Hello hello)) {
      throw new ProtocolException(path + " does not begin with a hello");
    }
    return new Identity(
        hello.name(), hello.token(), hello.cluster(), hello.node(), hello.keyPrint());
  }

  /** Reads the file's batches into a spool, as far as they are whole. */
  void readInto(Spool spool) throws IOException {
    DataInputStream in = fromStart();
    try {
      AgentMessages.read(in);
      while (AgentMessages.read(in) instanceof AgentMessage.Batch batch) {
        spool.add(batch.bytes());
      }
    } catch (EOFException | ProtocolException | WireException endOfWhatIsWhole) {
      // The monitors see what is missing.
    }
  }

  private DataInputStream fromStart() throws IOException {
    return new DataInputStream(
        new BufferedInputStream(Channels.newInputStream(channel.position(0))));
  }

  /** Brings the file up to date with every batch from this one on. */
  void keep(Spool spool, long firstUnacked) throws IOException {
    if (next < spool.oldest() || channel.position() > 2L * spool.capacity()) {
      empty();
      next = Math.max(spool.oldest(), firstUnacked);
    }
    while (next < spool.next()) {
      append(new AgentMessage.Batch(spool.get(next++)));
    }
  }

  void empty() throws IOException {
    if (next >= 0) {
      channel.truncate(helloBytes);
      next = -1;
    }
  }

  void delete() throws IOException {
    try {
      Files.deleteIfExists(path);
    } finally {
      close();
    }
  }

  void close() throws IOException {
    channel.close();
    OPEN.remove(path);
  }

  private void append(AgentMessage message) throws IOException {
    ByteBuffer bytes = ByteBuffer.wrap(AgentMessages.encode(message));
    while (bytes.hasRemaining()) {
      channel.write(bytes);
    }
  }

  private static FileAttribute<?>[] privateTo(Path folder, String permissions) {
    return folder.getFileSystem().supportedFileAttributeViews().contains("posix")
        ? new FileAttribute<?>[] {
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions))
        }
        : new FileAttribute<?>[0];
  }
}
