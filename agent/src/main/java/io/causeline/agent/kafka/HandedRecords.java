package io.causeline.agent.kafka;

import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.fetched.Element;
import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;

/** A view of a poll's records, which notes each {@link Element} as the application takes it. */
final class HandedRecords extends AbstractList<Object> implements RandomAccess {
  private final List<?> records;

  HandedRecords(List<?> records) {
    this.records = records;
  }

  @Override
  public int size() {
    return records.size();
  }

  @Override
  public Object get(int index) {
    Object record = records.get(index);
    try {
      Element.handOver(record);
    } catch (Throwable failure) {
      Frames.hookFailed(failure);
    }
    return record;
  }
}
