package io.causeline.recorder;

import io.causeline.recorder.jit.DontInline;
import java.lang.constant.ConstantDescs;
import java.lang.invoke.MethodHandles;

/**
 * The pattern of a writer that has its {@link Recipe} as a constant. Only copies of this class are
 * used, each defined with one recipe as its class data.
 */
final class GeneratedWriter extends EventWriter {
  private static final Recipe RECIPE = recipe();

  private static Recipe recipe() {
    try {
      return MethodHandles.classData(
          MethodHandles.lookup(), ConstantDescs.DEFAULT_NAME, Recipe.class);
    } catch (IllegalAccessException e) {
      throw new LinkageError("a writer's recipe", e);
    }
  }

  @Override
  @DontInline
  boolean begin(
      OpenStep step, ActorState actor, Object message, long id, long bits, boolean tentative) {
    return RECIPE.begin(step, actor, message, id, bits, tentative);
  }

  @Override
  @DontInline
  public boolean goOnInStep(OpenStep step, ActorState actor, long id, long bits) {
    return RECIPE.goOnInStep(step, actor, id, bits);
  }

  @Override
  @DontInline
  public boolean send(OpenStep step, ActorState actor, Object message, int site) {
    return RECIPE.send(step, actor, message, site);
  }

  @Override
  @DontInline
  boolean markWriting(OpenStep step, ActorState actor, JournalState state) {
    return RECIPE.markWriting(step, actor, state);
  }
}
