package io.causeline.truth;

import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** One node's log, opened for reading. Any number of cursors may read it at once. */
public final class NodeLog {
  static final int CHUNK_BITS = 30;

  /** Neighbours overlap by one record, so a record can be read from the chunk where it starts. */
  final ByteBuffer[] chunks;

  final long size;
  final long firstRecord;
  private final int number;
  private final String name;
  private final Schema schema;
  private final boolean cut;

  NodeLog(String source, long size, boolean cut, ByteBuffer... chunks) throws IOException {
    this.cut = cut;
    this.chunks = chunks;
    this.size = size;
    ByteBuffer first = chunks[0];
    if (size < Format.PREAMBLE_BYTES || first.getInt(0) != Format.MAGIC) {
      throw new IOException(source + " is not a ground-truth log");
    }
    if (first.getInt(4) != Format.VERSION) {
      throw new IOException(source + " has format version " + first.getInt(4) + ", not 1");
    }
    byte[] header = new byte[first.getInt(8)];
    first.get(Format.PREAMBLE_BYTES, header);
    var in = new DataInputStream(new ByteArrayInputStream(header));
    number = in.readInt();
    name = in.readUTF();
    schema = Schema.readFrom(in);
    firstRecord = Format.PREAMBLE_BYTES + (long) header.length;
  }

  static NodeLog open(Path path) throws IOException {
    try (FileChannel file = FileChannel.open(path)) {
      long size = file.size();
      var chunks = new ByteBuffer[(int) (size >>> CHUNK_BITS) + 1];
      for (int i = 0; i < chunks.length; i++) {
        long start = (long) i << CHUNK_BITS;
        long length = Math.min(size - start, (1L << CHUNK_BITS) + Format.RECORD_BYTES_MAX);
        chunks[i] = file.map(FileChannel.MapMode.READ_ONLY, start, length);
      }
      return new NodeLog(path.toString(), size, Files.exists(Truth.cutMark(path)), chunks);
    }
  }

  public int number() {
    return number;
  }

  /** In bytes, counting the empty tail that a killed node leaves. */
  public long size() {
    return size;
  }

  /** True if its machine was lost before the end of the log had been shipped. */
  public boolean isCut() {
    return cut;
  }

  public String name() {
    return name;
  }

  public Schema schema() {
    return schema;
  }

  public Cursor cursor() {
    return new Cursor(this);
  }
}
