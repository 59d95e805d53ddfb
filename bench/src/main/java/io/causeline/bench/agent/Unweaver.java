package io.causeline.bench.agent;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.security.ProtectionDomain;
import org.jspecify.annotations.Nullable;

/**
 * A second agent, which undoes the first in one class loader. That gives a JVM a copy of Pekko with
 * no hook at all to compare with, where a switch would leave the hooks' own cost in both arms.
 */
public final class Unweaver implements ClassFileTransformer {
  static final String PLAIN_LOADER = "plain";

  public static void premain(String options, Instrumentation instrumentation) {
    instrumentation.addTransformer(new Unweaver(), true);
  }

  @Override
  public byte @Nullable [] transform(
      @Nullable ClassLoader loader,
      @Nullable String name,
      @Nullable Class<?> redefined,
      @Nullable ProtectionDomain domain,
      byte[] woven) {
    if (loader == null || !PLAIN_LOADER.equals(loader.getName())) {
      return null;
    }
    try (InputStream original = loader.getResourceAsStream(name + ".class")) {
      return original == null ? null : original.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
