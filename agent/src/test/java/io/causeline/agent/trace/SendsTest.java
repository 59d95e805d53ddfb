package io.causeline.agent.trace;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.pattern.Patterns;
import org.junit.jupiter.api.Test;
import scala.concurrent.ExecutionContext;

class SendsTest {
  record Saved() {}

  record Loaded() {}

  record Phase() {}

  record Made() {}

  interface Store {
    CompletionStage<Saved> save();

    CompletionStage<Loaded> load();

    CompletionStage<Phase> phase();
  }

  record Piper(Store store, ActorRef to, ExecutionContext context) {
    void pipeResults() {
      Patterns.pipe(store.save(), context).to(to);
      CompletionStage<Loaded> loading = store.load();
      Patterns.pipe(loading, context).to(to);
    }

    void pipeALambdasResult() {
      var made = CompletableFuture.supplyAsync(() -> new Made()).orTimeout(1, TimeUnit.SECONDS);
      Patterns.pipe(made, context).to(to);
    }

    void pipeBesideALambda(Map<String, Phase> phases, CompletionStage<String> other) {
      phases.computeIfAbsent("k", key -> new Phase());
      Patterns.pipe(other, context).to(to);
      var unused = CompletableFuture.supplyAsync(() -> new Phase());
      Patterns.pipe(other, context).to(to);
    }

    void pipeOthers(CompletionStage<String> other) {
      Patterns.pipe(store.phase().thenApply(Object::toString), context).to(to);
      CompletionStage<Phase> phase = store.phase();
      Patterns.pipe(other, context).to(to);
      phase.toCompletableFuture().join();
      int unused = store.phase().hashCode();
      Patterns.pipe(other, context).to(to);
    }
  }

  @Test
  void whatIsPipedFromAnotherClasssMethodIsAMessage() throws IOException {
    assertThat(isMessage(Saved.class)).isTrue();
    assertThat(isMessage(Loaded.class)).isTrue();
  }

  @Test
  void whatALambdaGivesToAPipedFutureIsAMessage() throws IOException {
    assertThat(isMessage(Made.class)).isTrue();
  }

  @Test
  void aResultThatIsChangedOrNotPipedIsNone() throws IOException {
    assertThat(isMessage(Phase.class)).isFalse();
  }

  private static boolean isMessage(Class<?> type) throws IOException {
    try (InputStream file = Piper.class.getResourceAsStream("SendsTest$Piper.class")) {
      return new Sends()
          .usesAsMessage(file.readAllBytes(), Set.of(type.getName()), type.getClassLoader());
    }
  }
}
