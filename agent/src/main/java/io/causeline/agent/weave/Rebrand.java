package io.causeline.agent.weave;

import java.util.function.UnaryOperator;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.commons.ClassRemapper;
import org.objectweb.asm.commons.Remapper;

/** Moves compiled classes from one package to another. */
public final class Rebrand {
  private Rebrand() {}

  /** Turns a class that was compiled against Pekko into the same class for Akka. */
  public static byte[] toAkka(byte[] classFile) {
    String root = "org.apache.pekko";
    return move(
        classFile, root, "akka", text -> text.replace(root, "akka").replace("pekko", "akka"));
  }

  /** Renames a package wherever the class refers to it, and rewrites its text constants. */
  public static byte[] move(byte[] classFile, String from, String to, UnaryOperator<String> texts) {
    Remapper remapper =
        new Remapper(Opcodes.ASM9) {
          @Override
          public String map(String name) {
            return name.replace(from.replace('.', '/'), to.replace('.', '/'));
          }

          // Scala spells a trait's package out in the names of its private members.
          @Override
          public String mapMethodName(String owner, String name, String descriptor) {
            return name.replace(from.replace('.', '$'), to.replace('.', '$'));
          }

          @Override
          public String mapFieldName(String owner, String name, String descriptor) {
            return mapMethodName(owner, name, descriptor);
          }

          @Override
          public Object mapValue(Object value) {
            return value instanceof String text ? texts.apply(text) : super.mapValue(value);
          }
        };
    ClassWriter writer = new ClassWriter(0);
    new ClassReader(classFile).accept(new ClassRemapper(writer, remapper), 0);
    return writer.toByteArray();
  }
}
