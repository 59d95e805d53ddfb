package io.causeline.cli.operate;

import io.causeline.api.Refusal;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;

/**
 * An application's class path, with the jars inside its jars copied to a folder that it deletes.
 */
final class ApplicationJars implements AutoCloseable {
  private static final long COPIED_BYTES_MOST = 2L << 30;
  private static final int DEPTH_MOST = 3;

  private final Path folder = Files.createTempDirectory("causeline-check");
  private final List<Path> entries = new ArrayList<>();
  private long copiedBytes;

  ApplicationJars() throws IOException {}

  /** Takes what {@code java -cp} does. */
  void add(String classpath) throws IOException {
    for (String entry : classpath.split(File.pathSeparator, -1)) {
      Path path = Path.of(entry).toAbsolutePath();
      if (path.endsWith("*")) {
        try (Stream<Path> files = Files.list(path.getParent())) {
          for (Path jar : files.filter(it -> isJar(it.toString())).sorted().toList()) {
            addJar(jar, jar.toString(), 0);
          }
        } catch (NotDirectoryException e) {
          throw Refusal.badInput(e.getFile() + " is not a folder");
        }
      } else if (Files.isDirectory(path)) {
        entries.add(path);
      } else {
        addJar(path, entry, 0);
      }
    }
    if (entries.isEmpty()) {
      throw Refusal.badInput("there are no jars in " + classpath);
    }
  }

  private static boolean isJar(String name) {
    return name.toLowerCase(Locale.ROOT).endsWith(".jar");
  }

  private void addJar(Path jar, String name, int depth) throws IOException {
    entries.add(jar);
    try (ZipFile zip = new ZipFile(jar.toFile())) {
      for (ZipEntry inner : zip.stream().filter(it -> isJar(it.getName())).toList()) {
        copiedBytes += inner.getSize();
        if (depth == DEPTH_MOST || copiedBytes > COPIED_BYTES_MOST) {
          throw Refusal.badInput(name + ": jars inside jars may lie 3 deep, and have 2 GiB in all");
        }
        Path copy = folder.resolve(entries.size() + ".jar");
        try (InputStream bytes = zip.getInputStream(inner)) {
          Files.copy(bytes, copy);
        }
        addJar(copy, name + "!/" + inner.getName(), depth + 1);
      }
    } catch (ZipException e) {
      throw Refusal.badInput(name + " is not a jar: " + e.getMessage());
    }
  }

  /** The argument that gives a JVM this class path, which can be too long for a command line. */
  String asArgument() throws IOException {
    String path =
        entries.stream().map(Path::toString).collect(Collectors.joining(File.pathSeparator));
    String quoted = '"' + path.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
    return "@" + Files.writeString(folder.resolve("arguments"), "-cp " + quoted);
  }

  /** A file that goes with the copies. */
  Path scratchFile() {
    return folder.resolve("scratch");
  }

  @Override
  public void close() throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      for (Path file : files.toList()) {
        Files.delete(file);
      }
    }
    Files.delete(folder);
  }
}
