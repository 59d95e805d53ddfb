package io.causeline.engine.plan;

import static io.causeline.engine.plan.RecordValues.NOT_WHOLE;

import io.causeline.rules.Expression.Operator;
import io.causeline.wire.SecretCodes;
import java.security.SecureRandom;

/** A number that follows from a record's values, and that conditions compare with constants. */
sealed interface Subject {
  /** {@link RecordValues#NOT_WHOLE} unless it can be had exactly in 64 bits. */
  long of(RecordValues values);

  /** A value of any type, as its code. */
  record Code(int place) implements Subject {
    /** No code outlasts a comparison, so each process has a secret of its own. */
    static final SecretCodes CODES = new SecretCodes(new SecureRandom().nextLong());

    @Override
    public long of(RecordValues values) {
      return values.code(place, CODES);
    }
  }

  /** It is 0 if two values of any type are equal. */
  record Unlike(int place, int other) implements Subject {
    @Override
    public long of(RecordValues values) {
      return values.areEqual(place, other) ? 0 : 1;
    }
  }

  record Value(int place) implements Subject {
    @Override
    public long of(RecordValues values) {
      return values.whole(place);
    }
  }

  record Constant(long value) implements Subject {
    @Override
    public long of(RecordValues values) {
      return value;
    }
  }

  record Arithmetic(Operator operator, Subject left, Subject right) implements Subject {
    @Override
    public long of(RecordValues values) {
      long a = left.of(values);
      long b = right.of(values);
      if (a == NOT_WHOLE || b == NOT_WHOLE) {
        return NOT_WHOLE;
      }
      return switch (operator) {
        case ADD -> sum(a, b);
        case SUBTRACT -> sum(a, -b);
        case MULTIPLY -> Math.multiplyHigh(a, b) == a * b >> 63 ? a * b : NOT_WHOLE;
        case DIVIDE -> b != 0 && a % b == 0 ? a / b : NOT_WHOLE;
        case REMAINDER -> b != 0 ? a % b : NOT_WHOLE;
        default -> NOT_WHOLE;
      };
    }

    private static long sum(long a, long b) {
      long sum = a + b;
      boolean overflows = ((a ^ sum) & (b ^ sum)) < 0;
      return overflows ? NOT_WHOLE : sum;
    }
  }
}
