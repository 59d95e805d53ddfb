package io.causeline.wire.batch;

import io.causeline.wire.ByteReader;
import io.causeline.wire.WireException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Numbers the roles or shapes that one reader meets. Every batch spells out its own, so they are
 * recognised by their bytes and parsed only once.
 */
public final class Definitions<T> {
  private static final int COUNT_MAX = 1 << 20;

  private final Function<ByteReader, T> parse;
  private final Map<ByteBuffer, Integer> numbers = new HashMap<>();
  private final List<T> byNumber = new ArrayList<>();

  public Definitions(Function<ByteReader, T> parse) {
    this.parse = parse;
  }

  /** Reads a definition that was written as a blob, and returns its number, from 0. */
  public int read(ByteReader in) {
    int length = in.count();
    in.skip(length);
    int start = in.position() - length;
    Integer known = numbers.get(ByteBuffer.wrap(in.bytes(), start, length));
    if (known != null) {
      return known;
    }
    if (byNumber.size() == COUNT_MAX) {
      throw new WireException("there are too many kinds of actor or message");
    }
    byte[] bytes = Arrays.copyOfRange(in.bytes(), start, start + length);
    byNumber.add(parse.apply(new ByteReader(bytes)));
    numbers.put(ByteBuffer.wrap(bytes), byNumber.size() - 1);
    return byNumber.size() - 1;
  }

  public T get(int number) {
    return byNumber.get(number);
  }
}
