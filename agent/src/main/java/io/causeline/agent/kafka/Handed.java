package io.causeline.agent.kafka;

import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.services.Element;
import java.util.AbstractList;
import java.util.Iterator;
import java.util.List;
import java.util.RandomAccess;

/** Views of a poll's records, which note each {@link Element} as the application takes it. */
public final class Handed {
  private Handed() {}

  /** Stands in for an iterator. */
  public static final class OneByOne implements Iterator<Object> {
    private final Iterator<?> records;

    public OneByOne(Iterator<?> records) {
      this.records = records;
    }

    @Override
    public boolean hasNext() {
      return records.hasNext();
    }

    @Override
    public Object next() {
      return over(records.next());
    }
  }

  /** Stands in for a list that cannot be changed. */
  public static final class ByIndex extends AbstractList<Object> implements RandomAccess {
    private final List<?> records;

    public ByIndex(List<?> records) {
      this.records = records;
    }

    @Override
    public int size() {
      return records.size();
    }

    @Override
    public Object get(int index) {
      return over(records.get(index));
    }
  }

  private static Object over(Object record) {
    try {
      Element.handOver(record);
    } catch (Throwable failure) {
      Node.hookFailed(failure);
    }
    return record;
  }
}
