package io.causeline.wire;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Tells the methods that a rule may always call, since they can neither change nor hold up the
 * application. Agents and {@code rules check --classpath} both go by it.
 */
public final class HarmlessMethods {
  /** A getter may return what another returns, as a bridge or Scala's {@code def key = id} does. */
  private static final int DELEGATIONS_MAX = 4;

  /** Immutable values that hold no object of the application's. */
  private static final Pattern VALUES =
      names(
          """
          java[.]lang[.](String|Long|Integer|Short|Byte|Character|Boolean|Double|Float)
          |java[.]math[.]Big(Decimal|Integer)|java[.]net[.]URI|java[.]time[.](?!Clock|InstantSource)[A-Za-z]+
          |java[.]util[.](UUID|Locale|Currency|Optional(Int|Long|Double))
          |scala[.]math[.]Big(Decimal|Int)|scala[.]concurrent[.]duration[.]FiniteDuration
          """);

  /** These change or load something, or search for long. */
  private static final Pattern UNFIT_OF_VALUES =
      names("intern|toURL|getDisplay.*|nextProbablePrime");

  /**
   * Immutable values that hold others. Their {@code toString}, for one, runs those others' code.
   */
  private static final Pattern HOLDERS =
      names(
          """
          java[.]util[.](Optional|ImmutableCollections[$]((List|Set)(12|N)|Map[1N]|SubList)
            |Collections[$](Empty|Singleton)(List|Set|Map))
          |scala[.](Option|Some|None[$]|Tuple[0-9]+([$].*)?|util[.](Either|Left|Right|Try|Success|Failure))
          |scala[.]collection[.]immutable[.](List|[$]colon[$]colon|Nil[$]|Vector[0-6]?[$]?
            |(Set|Map)[$](Empty)?(Set|Map)[1-4$]
            |(ArraySeq|Range|Queue|(Hash|List|Tree)(Set|Map))([$][A-Za-z]+[$]?)?)
          """);

  private static final Pattern PURE_OF_HOLDERS =
      names(
          """
          size|length|isEmpty|nonEmpty|is(Defined|Present|Left|Right|Success|Failure)|get|orElseThrow
          |(head|last)(Option)?|getFirst|getLast|toOption|value|_[0-9]+|keys|keySet|values
          """);

  private static final Pattern BOXING =
      names(
          """
          java/lang/(Long|Integer|Short|Byte|Character|Boolean|Double|Float)[.]valueOf
          |scala/runtime/BoxesRunTime[.](un)?boxTo[A-Za-z]+
          """);

  /** Finds the files of a class and its supertypes. */
  public interface ClassFiles {
    /** Null if there is none, as for a class that was made at run time. */
    @Nullable InputStream open(String binaryName) throws IOException;
  }

  private record Declaration(ClassNode type, MethodNode method) {
    boolean has(int anyOfTheseFlags) {
      return (method.access & anyOfTheseFlags) != 0;
    }
  }

  private final String className;
  private final ClassFiles files;

  private HarmlessMethods(String className, ClassFiles files) {
    this.className = className;
    this.files = files;
  }

  /** For a method with no parameter, on an object of exactly this class. */
  public static boolean include(String className, String method, ClassFiles files) {
    try {
      return isPure(className, method)
          || new HarmlessMethods(className, files).returnsField(className, method, null, 0);
    } catch (IOException | RuntimeException fileIsUnreadable) {
      return false;
    }
  }

  /** How the agent's option names a method. A shell would expand a dollar sign. */
  public static String nameInOption(String className, String method) {
    return className.replaceFirst("[$]+$", "").replace('$', '.') + "." + method;
  }

  /** Whether the class is an immutable value that holds no object of the application's. */
  public static boolean isValue(String className) {
    return VALUES.matcher(className).matches();
  }

  private static boolean isPure(String className, String method) {
    return method.equals("getClass")
        || (className.equals("java.lang.Class") && method.matches("get(Simple)?Name"))
        || (isValue(className) && !UNFIT_OF_VALUES.matcher(method).matches())
        || (HOLDERS.matcher(className).matches() && PURE_OF_HOLDERS.matcher(method).matches());
  }

  /** Judges what a call would run, from a class upwards. With no descriptor, any result fits. */
  private boolean returnsField(String from, String name, @Nullable String descriptor, int depth)
      throws IOException {
    List<Declaration> found = depth > DELEGATIONS_MAX ? List.of() : find(from, name, descriptor);
    for (Declaration one : found) {
      if (!returnsField(one.type, one.method, depth)) {
        return false;
      }
    }
    return !found.isEmpty();
  }

  /** The nearest class's, or else every interface's default. None if a file is missing. */
  private List<Declaration> find(String from, String name, @Nullable String descriptor)
      throws IOException {
    List<String> interfaces = new ArrayList<>();
    for (String at = from; at != null; ) {
      ClassNode type = read(files, at);
      List<Declaration> own = type == null ? List.of() : declaredIn(type, name, descriptor);
      if (type == null || !own.isEmpty()) {
        return own;
      }
      interfaces.addAll(type.interfaces);
      at = type.superName;
    }
    List<Declaration> defaults = new ArrayList<>();
    for (int at = 0; at < interfaces.size(); at++) {
      ClassNode type = read(files, interfaces.get(at));
      if (type == null) {
        return List.of();
      }
      defaults.addAll(declaredIn(type, name, descriptor));
      type.interfaces.stream().filter(it -> !interfaces.contains(it)).forEach(interfaces::add);
    }
    defaults.removeIf(it -> it.has(Opcodes.ACC_ABSTRACT));
    return defaults;
  }

  private static List<Declaration> declaredIn(
      ClassNode type, String name, @Nullable String descriptor) {
    List<Declaration> all =
        type.methods.stream()
            .filter(it -> it.name.equals(name))
            .filter(
                it -> descriptor == null ? it.desc.startsWith("()") : it.desc.equals(descriptor))
            .map(it -> new Declaration(type, it))
            .filter(it -> !it.has(Opcodes.ACC_STATIC))
            .toList();
    // A bridge only calls the method beside it, if there is one.
    List<Declaration> written = all.stream().filter(it -> !it.has(Opcodes.ACC_BRIDGE)).toList();
    return written.isEmpty() ? all : written;
  }

  private boolean returnsField(ClassNode type, MethodNode method, int depth) throws IOException {
    List<AbstractInsnNode> code =
        Stream.of(method.instructions.toArray())
            .filter(it -> it.getOpcode() >= 0 && !onlyConverts(it))
            .toList();
    int last = code.isEmpty() ? Opcodes.NOP : code.get(code.size() - 1).getOpcode();
    if ((method.access & Opcodes.ACC_SYNCHRONIZED) != 0
        || last < Opcodes.IRETURN
        || last > Opcodes.ARETURN) {
      return false;
    } else if (code.size() == 2) {
      return isStatic(type, code.get(0));
    }
    return code.size() == 3
        && code.get(0) instanceof VarInsnNode self
        && self.var == 0
        && (code.get(1).getOpcode() == Opcodes.GETFIELD
            || (code.get(1) instanceof MethodInsnNode call && callsGetter(call, depth + 1)));
  }

  private boolean callsGetter(MethodInsnNode call, int depth) throws IOException {
    if (call.getOpcode() == Opcodes.INVOKESTATIC) {
      // So a Scala class calls the method of its trait.
      String self = "(L" + call.owner + ";)";
      String name = call.name.substring(0, call.name.length() - 1);
      return call.itf
          && call.name.endsWith("$")
          && call.desc.startsWith(self)
          && returnsField(call.owner, name, call.desc.replace(self, "()"), depth);
    }
    boolean mayBeOverridden = call.getOpcode() != Opcodes.INVOKESPECIAL;
    boolean isHidden =
        find(call.owner, call.name, call.desc).stream()
            .anyMatch(it -> !it.has(Opcodes.ACC_PUBLIC | Opcodes.ACC_PROTECTED));
    // A subclass's method may share the name of one that it cannot override.
    return call.desc.startsWith("()")
        && (!mayBeOverridden || returnsField(className, call.name, call.desc, depth))
        && ((mayBeOverridden && !isHidden)
            || returnsField(call.owner, call.name, call.desc, depth));
  }

  /** A Scala object's fields are static, and a compiler puts a constant in place of its field. */
  private static boolean isStatic(ClassNode type, AbstractInsnNode load) {
    return (load.getOpcode() >= Opcodes.ACONST_NULL && load.getOpcode() <= Opcodes.SIPUSH)
        || (load instanceof LdcInsnNode it
            && (it.cst instanceof String || it.cst instanceof Number))
        || (load instanceof FieldInsnNode field
            && field.getOpcode() == Opcodes.GETSTATIC
            && type.fields.stream().anyMatch(own -> own.name.equals(field.name))
            && field.owner.equals(type.name));
  }

  private static boolean onlyConverts(AbstractInsnNode step) {
    return step.getOpcode() == Opcodes.CHECKCAST
        || (step.getOpcode() >= Opcodes.I2L && step.getOpcode() <= Opcodes.I2S)
        || (step instanceof MethodInsnNode call
            && BOXING.matcher(call.owner + "." + call.name).matches());
  }

  static @Nullable ClassNode read(ClassFiles files, String name) throws IOException {
    try (InputStream in = files.open(name.replace('/', '.'))) {
      if (in == null) {
        return null;
      }
      byte[] file = in.readAllBytes();
      // A newer Java's getters are no different, so its class is read as this one's.
      file[7] = (byte) Math.min(file[7], Opcodes.V25);
      ClassNode type = new ClassNode();
      new ClassReader(file).accept(type, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
      return type;
    }
  }

  private static Pattern names(String pattern) {
    return Pattern.compile(pattern, Pattern.COMMENTS);
  }
}
