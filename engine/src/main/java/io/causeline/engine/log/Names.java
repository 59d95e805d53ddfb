package io.causeline.engine.log;

import io.causeline.wire.WireException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Numbers the distinct roles or shapes of all nodes. Any thread may use it. */
public final class Names<T> {
  static final int BITS = 20;

  private final Map<T, Integer> numbers = new ConcurrentHashMap<>();

  @SuppressWarnings("VolatileArray") // Replaced whole, never changed in place.
  private volatile Object[] byNumber = new Object[0];

  Names(T first) {
    numberOf(first);
  }

  public int numberOf(T name) {
    Integer known = numbers.get(name);
    return known != null ? known : add(name);
  }

  private synchronized int add(T name) {
    Integer known = numbers.get(name);
    if (known != null) {
      return known;
    }
    int number = numbers.size();
    if (number == 1 << BITS) {
      throw new WireException("there are too many kinds of actor or message");
    }
    Object[] longer = Arrays.copyOf(byNumber, number + 1);
    longer[number] = name;
    byNumber = longer;
    numbers.put(name, number);
    return number;
  }

  @SuppressWarnings("unchecked")
  public T get(int number) {
    return (T) byNumber[number];
  }

  @SuppressWarnings("unchecked")
  public List<T> all() {
    return (List<T>) List.of(byNumber);
  }
}
