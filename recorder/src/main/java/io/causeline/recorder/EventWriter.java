package io.causeline.recorder;

import io.causeline.recorder.base.Direct;
import io.causeline.recorder.base.Privileged;
import io.causeline.recorder.jit.DontInline;
import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodHandles;
import java.util.Objects;

/**
 * Records the usual events of one role and one class of message, by a {@link Recipe}. At first all
 * writers share their code. One that is used often is replaced by a copy of {@link
 * GeneratedWriter}. See journal/decisions/the-generated-core.md.
 *
 * <p>A call that returns false has recorded nothing.
 */
public abstract class EventWriter {
  /** A new class runs slowly until it is compiled, which only frequent use makes up for. */
  static final int USES_WHILE_SHARED = 2_000;

  /**
   * For tests: each writer is generated at its first use, so that short scenes reach it. That slows
   * rare messages. See journal/decisions/the-generated-core.md.
   */
  private static final boolean AT_ONCE =
      Privileged.get(() -> Boolean.getBoolean("causeline.test.generate-at-once"));

  /** The {@linkplain Direct#classWord word} of its messages' class. */
  public int classWord;

  /** Keeps that class loaded, so that the word stays its own. */
  @SuppressWarnings("UnusedVariable")
  private Class<?> type = Object.class;

  EventWriter() {}

  static EventWriter of(Recipe recipe, Object message) {
    EventWriter shared = new Shared(recipe);
    shared.type = message.getClass();
    shared.classWord = Direct.classWordToKeep(message);
    return AT_ONCE ? shared.generated(recipe) : shared;
  }

  /** Records a step, or an aside in its place, which this stamp causes. */
  abstract boolean begin(
      OpenStep step, ActorState actor, Object message, long id, long bits, boolean tentative);

  /**
   * In place of {@link OpenStep#beginAfterWrite}, if this writer's send will have its own record.
   */
  public abstract boolean goOnInStep(OpenStep step, ActorState actor, long id, long bits);

  /**
   * As {@link Recorder#send}, in a step that is not tentative.
   *
   * @param site what {@link Context#site} would give
   */
  public abstract boolean send(OpenStep step, ActorState actor, Object message, int site);

  abstract boolean markWriting(OpenStep step, ActorState actor, JournalState state);

  /** A writer with a class of its own, or else this one, as when the JVM has no room for that. */
  private EventWriter generated(Recipe recipe) {
    EventWriter made = Privileged.get(() -> define(recipe));
    made.type = type;
    made.classWord = classWord;
    return made;
  }

  private EventWriter define(Recipe recipe) {
    try (InputStream template = EventWriter.class.getResourceAsStream("GeneratedWriter.class")) {
      byte[] code = Objects.requireNonNull(template).readAllBytes();
      Class<?> copy =
          MethodHandles.lookup().defineHiddenClassWithClassData(code, recipe, true).lookupClass();
      return (EventWriter) copy.getDeclaredConstructor().newInstance();
    } catch (IOException | ReflectiveOperationException | RuntimeException | LinkageError e) {
      return this;
    }
  }

  static final class Shared extends EventWriter {
    private final Recipe recipe;

    /** Threads may race here, which at worst generates it twice. */
    private int uses;

    Shared(Recipe recipe) {
      this.recipe = recipe;
    }

    private Recipe use() {
      if (uses < USES_WHILE_SHARED) {
        count();
      }
      return recipe;
    }

    @DontInline
    private void count() {
      if (++uses == USES_WHILE_SHARED) {
        recipe.recordWriter().toGenerate.add(this);
      }
    }

    void replaceByGenerated() {
      recipe.reading().writer = super.generated(recipe);
      recipe.reading().role.forget(this);
    }

    @Override
    @DontInline
    boolean begin(
        OpenStep step, ActorState actor, Object message, long id, long bits, boolean tentative) {
      return use().begin(step, actor, message, id, bits, tentative);
    }

    @Override
    @DontInline
    public boolean goOnInStep(OpenStep step, ActorState actor, long id, long bits) {
      return recipe.goOnInStep(step, actor, id, bits);
    }

    @Override
    @DontInline
    public boolean send(OpenStep step, ActorState actor, Object message, int site) {
      return use().send(step, actor, message, site);
    }

    @Override
    @DontInline
    boolean markWriting(OpenStep step, ActorState actor, JournalState state) {
      return use().markWriting(step, actor, state);
    }
  }
}
