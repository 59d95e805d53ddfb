package io.causeline.simulator;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;

/**
 * What a simulator's machine and the collector say to each other, over one connection.
 *
 * <pre>
 * machine    VERSION, its address
 * collector  the addresses of all that came
 * machine    its {@link Fitness}
 * collector  the addresses of those that take part, and why this one does not
 * machine    any number of LOG (node, length, bytes), BEAT, MISSES (addresses) and RUNNING,
 *            and then END
 * collector  the place of each machine that is lost, and then STORED
 * </pre>
 */
final class FleetProtocol {
  static final int VERSION = 0x434c4603;
  static final byte LOG = 0;
  static final byte BEAT = 1;
  static final byte END = 2;
  static final byte RUNNING = 3;
  static final byte MISSES = 4;
  static final int STORED = -1;
  static final int LOG_BYTES_MAX = 1 << 20;

  private FleetProtocol() {}

  static DataInputStream in(Socket socket) throws IOException {
    return new DataInputStream(new BufferedInputStream(socket.getInputStream()));
  }

  static DataOutputStream out(Socket socket) throws IOException {
    return new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
  }

  static void writeTexts(DataOutputStream out, List<String> texts) throws IOException {
    out.writeInt(texts.size());
    for (String text : texts) {
      out.writeUTF(text);
    }
  }

  static List<String> readTexts(DataInputStream in) throws IOException {
    List<String> texts = new ArrayList<>();
    for (int left = in.readInt(); left > 0; left--) {
      texts.add(in.readUTF());
    }
    return texts;
  }

  static InetSocketAddress resolve(String hostAndPort) {
    URI uri = URI.create("tcp://" + hostAndPort);
    return new InetSocketAddress(uri.getHost(), uri.getPort());
  }

  static void abort(Socket socket) {
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static Thread daemon(Runnable task) {
    var thread = new Thread(task, "fleet");
    thread.setDaemon(true);
    return thread;
  }
}
