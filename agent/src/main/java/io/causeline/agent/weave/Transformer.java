package io.causeline.agent.weave;

import io.causeline.agent.trace.Carrier;
import java.lang.instrument.ClassFileTransformer;
import java.security.ProtectionDomain;
import org.jspecify.annotations.Nullable;

/**
 * The base of all the agent's transformers. Woven code calls the agent, so a class whose loader
 * hides the agent would fail to link. Such a class loads unchanged.
 */
abstract class Transformer implements ClassFileTransformer {
  /** Null if the class needs no change. */
  abstract byte @Nullable [] weave(
      @Nullable ClassLoader loader, String name, @Nullable Class<?> redefined, byte[] bytes);

  @Override
  public final byte @Nullable [] transform(
      @Nullable ClassLoader loader,
      @Nullable String name,
      @Nullable Class<?> redefined,
      @Nullable ProtectionDomain domain,
      byte[] bytes) {
    byte[] woven = name == null ? null : weave(loader, name, redefined, bytes);
    try {
      if (woven != null && loader != null) {
        checkSeesAgent(loader);
      }
      return woven;
    } catch (Throwable hidden) {
      return null;
    }
  }

  /** Where an unchanged class is a gap, call this first, and own up if it throws. */
  static void checkSeesAgent(@Nullable ClassLoader loader) throws ClassNotFoundException {
    if (Class.forName(Carrier.class.getName(), false, loader) != Carrier.class) {
      throw new LinkageError("its class loader has another copy of the agent");
    }
  }
}
