package io.causeline.engine.judge.budget;

import java.util.concurrent.atomic.AtomicLong;

/** What one clause's searches and chains have taken since it was last read. Threads share it. */
public final class SearchCosts {
  private final AtomicLong micros = new AtomicLong();
  private final AtomicLong questions = new AtomicLong();

  public void addMicros(long more) {
    micros.addAndGet(more);
  }

  public void addQuestions(long more) {
    questions.addAndGet(more);
  }

  public long takeMicros() {
    return micros.getAndSet(0);
  }

  public long takeQuestions() {
    return questions.getAndSet(0);
  }
}
