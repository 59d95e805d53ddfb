package io.causeline.verifier;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;

/**
 * Moves a machine's ground-truth files to the machine that verifies. The sender writes a version,
 * the number of files and a zip stream. The receiver answers with a refusal, or with empty text.
 */
public final class Shipping {
  private static final int VERSION = 0x434c5301;
  private static final int BUFFER_BYTES = 1 << 16;
  private static final int TIMEOUT_MILLIS = 300_000;
  private static final Pattern TRUTH_FILE =
      Pattern.compile(
          "node-[0-9]+\\.truth|" + Sighting.PREFIX + "[0-9a-f-]+" + Pattern.quote(Sighting.SUFFIX));

  private Shipping() {}

  /** Returns how many files the collector has stored. */
  public static int send(Path folder, InetSocketAddress collector) throws IOException {
    List<Path> files;
    try (Stream<Path> all = Files.list(folder)) {
      files = all.filter(file -> isTruthFile(file.getFileName().toString())).toList();
    }
    if (files.isEmpty()) {
      throw new IOException(folder + " holds no ground-truth file");
    }
    try (var socket = new Socket()) {
      socket.connect(collector, TIMEOUT_MILLIS);
      socket.setSoTimeout(TIMEOUT_MILLIS);
      var out =
          new DataOutputStream(new BufferedOutputStream(socket.getOutputStream(), BUFFER_BYTES));
      out.writeInt(VERSION);
      out.writeInt(files.size());
      var zip = new ZipOutputStream(out);
      zip.setLevel(Deflater.BEST_SPEED);
      for (Path file : files) {
        zip.putNextEntry(new ZipEntry(file.getFileName().toString()));
        Files.copy(file, zip);
      }
      zip.finish();
      out.flush();
      socket.shutdownOutput();
      String refusal = new DataInputStream(socket.getInputStream()).readUTF();
      if (!refusal.isEmpty()) {
        throw new IOException("the collector refused: " + refusal);
      }
    }
    return files.size();
  }

  /** Serves one sender, and returns the names of its files. Sending a file again is harmless. */
  public static List<String> receive(Socket socket, Path folder) throws IOException {
    socket.setSoTimeout(TIMEOUT_MILLIS);
    var in = new DataInputStream(new BufferedInputStream(socket.getInputStream(), BUFFER_BYTES));
    String refusal = "";
    try {
      if (in.readInt() != VERSION) {
        throw new IOException("the sender is not this version of 'causeline ship'");
      }
      var names = new ArrayList<String>();
      int count = in.readInt();
      var zip = new ZipInputStream(in);
      while (names.size() < count) {
        names.add(store(zip, folder));
      }
      return names;
    } catch (IOException e) {
      refusal = String.valueOf(e.getMessage());
      throw e;
    } finally {
      in.transferTo(OutputStream.nullOutputStream());
      new DataOutputStream(socket.getOutputStream()).writeUTF(refusal);
    }
  }

  private static String store(ZipInputStream zip, Path folder) throws IOException {
    ZipEntry entry = zip.getNextEntry();
    if (entry == null || !isTruthFile(entry.getName())) {
      throw new IOException("expected a ground-truth file, but got " + entry);
    }
    Path target = folder.resolve(entry.getName());
    Path partial = Files.createTempFile(folder, "arriving", ".tmp");
    try {
      Files.copy(zip, partial, StandardCopyOption.REPLACE_EXISTING);
      if (!Files.exists(target)) {
        Files.move(partial, target);
      } else if (Files.mismatch(partial, target) >= 0) {
        throw new IOException(
            "a different " + entry + " is here already; each node of a run needs its own number");
      }
    } finally {
      Files.deleteIfExists(partial);
    }
    return entry.getName();
  }

  private static boolean isTruthFile(String name) {
    return TRUTH_FILE.matcher(name).matches();
  }
}
