package io.causeline.wire;

import io.causeline.wire.HarmlessMethods.ClassFiles;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.objectweb.asm.Handle;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Finds the fields from which a method's result may come, by its code and the code it calls. */
public final class MethodReads {
  private static final int METHODS_MAX = 200;

  /** The names and descriptors of methods that go through all that an object holds. */
  private static final Pattern OF_WHOLE_OBJECTS =
      Pattern.compile(
          """
          (_?toString|mkString|_?hashCode|product(Element|Iterator)|toByte(Array|String)
            |getAllFields|toProtoString|toPMessage)[(].*
          |(valueOf|append|format|makeConcatWithConstants)[(][^)]*L(?!java/lang/String;).*;.*[)].*
          """,
          Pattern.COMMENTS);

  private final String className;
  private final ClassFiles files;
  private final Set<String> visited = new HashSet<>();
  private final Set<String> fields = new HashSet<>();
  private boolean mayReadAll;

  /** For a method with no parameter, on an object of exactly this class. */
  public MethodReads(String className, String method, ClassFiles files) {
    this.className = className.replace('.', '/');
    this.files = files;
    try {
      if (!visit(this.className, method, "()") || goesThroughAll(method)) {
        mayReadAll = true;
      }
    } catch (IOException | RuntimeException fileIsUnreadable) {
      mayReadAll = true;
    }
  }

  /**
   * Whether a method of this name, such as {@code toString}, tells of all that its object holds.
   */
  public static boolean goesThroughAll(String method) {
    return OF_WHOLE_OBJECTS.matcher(method + "()").matches();
  }

  /** Their names as they are stored, of whichever class. */
  public Set<String> fields() {
    return fields;
  }

  /** Whether it may also read fields that its code does not name. */
  public boolean mayReadAll() {
    return mayReadAll;
  }

  /** Goes through the nearest declarations, and says whether there was one. */
  private boolean visit(String owner, String name, String descriptor) throws IOException {
    if (owner.startsWith("java/") || owner.startsWith("[")) {
      return false;
    } else if (!visited.add(owner + "." + name + descriptor)) {
      return true;
    } else if (visited.size() > METHODS_MAX) {
      mayReadAll = true;
      return true;
    }
    ClassNode type = HarmlessMethods.read(files, owner);
    if (type == null) {
      return false;
    }
    List<MethodNode> own =
        type.methods.stream()
            .filter(it -> it.name.equals(name) && it.desc.startsWith(descriptor))
            .toList();
    for (MethodNode method : own) {
      for (AbstractInsnNode step : method.instructions) {
        follow(step);
      }
    }
    boolean found = !own.isEmpty() || visit(type.superName, name, descriptor);
    for (String parent : own.isEmpty() ? type.interfaces : List.<String>of()) {
      found |= visit(parent, name, descriptor);
    }
    return found;
  }

  private void follow(AbstractInsnNode step) throws IOException {
    if (step instanceof FieldInsnNode field) {
      fields.add(field.name);
    } else if (step instanceof MethodInsnNode call) {
      boolean isOfValue = HarmlessMethods.isValue(call.owner.replace('/', '.'));
      boolean endsText = call.owner.equals("java/lang/StringBuilder") && call.desc.startsWith("()");
      mayReadAll |=
          !(isOfValue && call.desc.startsWith("()"))
              && !endsText
              && OF_WHOLE_OBJECTS.matcher(call.name + call.desc).matches();
      // The libraries' own fields are no application's.
      if (!call.owner.startsWith("java/") && !call.owner.startsWith("scala/")) {
        visit(call.owner, call.name, call.desc);
        visit(className, call.name, call.desc);
      }
    } else if (step instanceof InvokeDynamicInsnNode call) {
      mayReadAll |= OF_WHOLE_OBJECTS.matcher(call.name + call.desc).matches();
      for (Object argument : call.bsmArgs) {
        if (argument instanceof Handle lambda) {
          visit(lambda.getOwner(), lambda.getName(), lambda.getDesc());
        }
      }
    }
  }
}
