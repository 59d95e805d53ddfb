package io.causeline.engine.judge;

import java.util.concurrent.atomic.AtomicLong;

/** What one clause's searches and chains have taken since it was last read. Threads share it. */
public final class SearchCosts {
  private final AtomicLong micros = new AtomicLong();
  private final AtomicLong questions = new AtomicLong();

  void addMicros(long more) {
    micros.addAndGet(more);
  }

  void addQuestions(long more) {
    questions.addAndGet(more);
  }

  public long takeMicros() {
    return micros.getAndSet(0);
  }

  public long takeQuestions() {
    return questions.getAndSet(0);
  }
}
