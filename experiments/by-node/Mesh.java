package io.causeline.engine.slice;

import io.causeline.wire.ByteWriter;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** Plain TCP between all processes. One thread sends, and takes what the readers have queued. */
final class Mesh {
  private static final int CONNECT_TRIES = 1_500;

  enum Kind {
    BARRIER,
    PIECES,
    COPY,
    ASK,
    ANSWER,
    RECEIVES,
    CELLS
  }

  record Message(int from, Kind kind, int slice, byte[] body) {}

  final int self;
  final int size;

  /** By kind, without what a process sends to itself. */
  final long[] bytesSent = new long[Kind.values().length];

  private final DataOutputStream[] outs;
  private final BlockingQueue<Message> inbox = new LinkedBlockingQueue<>();

  Mesh(int self, List<InetSocketAddress> all) throws IOException, InterruptedException {
    this.self = self;
    size = all.size();
    outs = new DataOutputStream[size];
    try (ServerSocket server = new ServerSocket()) {
      server.bind(all.get(self), size);
      for (int peer = 0; peer < size; peer++) {
        outs[peer] = peer == self ? null : connect(all.get(peer));
      }
      for (int left = size - 1; left > 0; left--) {
        Socket socket = server.accept();
        Thread reader = new Thread(() -> read(socket));
        reader.setDaemon(true);
        reader.start();
      }
    }
  }

  private static DataOutputStream connect(InetSocketAddress to)
      throws IOException, InterruptedException {
    for (int left = CONNECT_TRIES; ; left--) {
      try {
        Socket socket = new Socket(to.getAddress(), to.getPort());
        socket.setTcpNoDelay(true);
        return new DataOutputStream(new BufferedOutputStream(socket.getOutputStream(), 1 << 16));
      } catch (ConnectException notYetListening) {
        if (left == 0) {
          throw notYetListening;
        }
        Thread.sleep(100);
      }
    }
  }

  private void read(Socket socket) {
    try (var in = new DataInputStream(new BufferedInputStream(socket.getInputStream(), 1 << 16))) {
      for (int from = in.read(); from >= 0; from = in.read()) {
        Kind kind = Kind.values()[in.read()];
        int slice = in.readInt();
        byte[] body = new byte[in.readInt()];
        in.readFully(body);
        inbox.add(new Message(from, kind, slice, body));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void send(int to, Kind kind, int slice, ByteWriter body) {
    if (to == self) {
      inbox.add(new Message(self, kind, slice, body.toArray()));
      return;
    }
    try {
      outs[to].write(self);
      outs[to].write(kind.ordinal());
      outs[to].writeInt(slice);
      outs[to].writeInt(body.size());
      outs[to].write(body.bytes(), 0, body.size());
      outs[to].flush();
      bytesSent[kind.ordinal()] += body.size() + 10;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Null if nothing comes in time. */
  Message take(long nanos) throws InterruptedException {
    return inbox.poll(nanos, TimeUnit.NANOSECONDS);
  }
}
