package io.causeline.report.study;

/** A question about recorded traffic, which a monitor answers in its spare time. */
public sealed interface Study {
  Period period();

  Study during(Period other);

  /** Gives a {@link Tried}. {@code name} is only for messages. */
  record OfRules(String name, String text, Period period) implements Study {
    @Override
    public Study during(Period other) {
      return new OfRules(name, text, other);
    }
  }
}
