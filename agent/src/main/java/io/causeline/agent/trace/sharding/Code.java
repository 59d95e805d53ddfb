package io.causeline.agent.trace.sharding;

import io.causeline.agent.trace.ClassFacts;
import io.causeline.recorder.base.Privileged;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodNode;

/** A method's bytecode, and the class that declares it. */
record Code(Class<?> owner, MethodNode method) {
  private static final ClassFacts<Map<String, Optional<Code>>> KNOWN =
      ClassFacts.from(type -> new ConcurrentHashMap<>());

  /** What a call on this class runs. Null if no class file shows that. */
  static @Nullable Code of(Class<?> type, String name, String descriptor) {
    return KNOWN
        .get(type)
        .computeIfAbsent(name + descriptor, both -> Privileged.get(() -> read(type, both)))
        .orElse(null);
  }

  /** The class that this code means by a type. It is not initialized. */
  Class<?> classOf(Type type) {
    return classOf(type, owner);
  }

  static Class<?> classOf(Type type, Class<?> owner) {
    try {
      return Class.forName(type.getInternalName().replace('/', '.'), false, owner.getClassLoader());
    } catch (ClassNotFoundException | LinkageError | SecurityException missing) {
      throw new Unclear();
    }
  }

  /** The JDK's own files may be too new to read. */
  private static Optional<Code> read(Class<?> type, String signature) {
    for (Class<?> at = type; at != null && at.getClassLoader() != null; at = at.getSuperclass()) {
      ClassNode parsed = new ClassNode();
      try (InputStream file = at.getResourceAsStream("/" + Type.getInternalName(at) + ".class")) {
        new ClassReader(file).accept(parsed, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
      } catch (IOException | IllegalArgumentException missingOrTooNew) {
        break;
      }
      for (MethodNode method : parsed.methods) {
        if (signature.equals(method.name + method.desc)) {
          return Optional.ofNullable(method.instructions.size() == 0 ? null : new Code(at, method));
        }
      }
    }
    return Optional.empty();
  }

  /** Thrown where a method cannot be followed. */
  static final class Unclear extends RuntimeException {
    private static final long serialVersionUID = 1;

    Unclear() {
      super(null, null, false, false);
    }
  }
}
