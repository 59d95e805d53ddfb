package io.causeline.agent.trace.core;

import io.causeline.agent.trace.Noted;
import org.jspecify.annotations.Nullable;

/** A callback on a Scala future, with room for its set-up and the future that it waits for. */
public interface Callback {
  @Nullable SetUp causelineSetUp();

  void causelineSetUp(@Nullable SetUp setUp);

  @Nullable Noted causelineSource();

  void causelineSource(@Nullable Noted future);
}
