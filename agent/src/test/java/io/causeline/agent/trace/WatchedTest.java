package io.causeline.agent.trace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causeline.agent.trace.tasks.Watched;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import scala.PartialFunction;
import scala.runtime.AbstractPartialFunction;

class WatchedTest {
  private final IOException checked = new IOException("as planned");
  private final List<Object> seen = new ArrayList<>();

  private final class Handler extends AbstractPartialFunction<String, String> {
    @Override
    public boolean isDefinedAt(String signal) {
      return !signal.isEmpty();
    }

    @Override
    public String apply(String signal) {
      return WatchedTest.<RuntimeException>raise(checked);
    }
  }

  @Test
  @SuppressWarnings("unchecked")
  void aCheckedExceptionPassesUnchanged() {
    var watched =
        (PartialFunction<String, String>)
            Watched.function(PartialFunction.class, new Handler(), seen::add);

    assertThat(watched.isDefinedAt("")).isFalse();
    assertThatThrownBy(() -> watched.applyOrElse("signal", other -> other)).isSameAs(checked);
    assertThat(seen).containsExactly(false);
  }

  /** Throws as Scala does, with no declaration. */
  @SuppressWarnings("unchecked")
  private static <T extends Throwable> String raise(Throwable failure) throws T {
    throw (T) failure;
  }
}
