package io.causeline.agent.trace.sharding;

import io.causeline.agent.trace.ClassFacts;
import io.causeline.agent.trace.Reflect;
import io.causeline.agent.trace.sharding.Operand.Made;
import io.causeline.agent.trace.sharding.Operand.Primitive;
import io.causeline.agent.trace.sharding.Operand.Real;
import io.causeline.agent.trace.sharding.Operand.Some;
import io.causeline.agent.trace.sharding.Operand.Special;
import io.causeline.agent.trace.sharding.Operand.Whole;
import io.causeline.recorder.base.Direct;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.BasicInterpreter;
import org.objectweb.asm.tree.analysis.BasicValue;
import org.objectweb.asm.tree.analysis.Interpreter;

/** The result of each instruction of one method, apart from jumps and calls. */
final class Operations extends Interpreter<Operand> {
  private static final BasicValue ANY = BasicValue.UNINITIALIZED_VALUE;

  /** It gives the declared type of an instruction's result, whatever the operands are. */
  private static final BasicInterpreter TYPES =
      new BasicInterpreter(Opcodes.ASM9) {
        @Override
        public BasicValue newValue(@Nullable Type type) {
          boolean isReference = type != null && type.getSort() >= Type.ARRAY;
          return isReference ? new BasicValue(type) : super.newValue(type);
        }
      };

  private static final ClassFacts<List<Field>> FIELDS =
      ClassFacts.from(
          type -> Reflect.instanceFields(type).stream().filter(Field::trySetAccessible).toList());

  private final Code code;
  private final Walk walk;

  Operations(Code code, Walk walk) {
    super(Opcodes.ASM9);
    this.code = code;
    this.walk = walk;
  }

  @Override
  public @Nullable Operand newValue(@Nullable Type type) {
    if (type == null || type.getSort() < Type.ARRAY) {
      return Type.VOID_TYPE.equals(type) ? null : new Primitive(type == null ? 1 : type.getSize());
    }
    return new Some(code.classOf(type));
  }

  @Override
  public @Nullable Operand newOperation(AbstractInsnNode step) throws AnalyzerException {
    int opcode = step.getOpcode();
    if (opcode == Opcodes.ACONST_NULL) {
      return Special.NULL;
    } else if (opcode == Opcodes.ICONST_0 || opcode == Opcodes.ICONST_1) {
      return new Whole(opcode - Opcodes.ICONST_0);
    } else if (step instanceof LdcInsnNode constant && constant.cst instanceof String) {
      return new Made(String.class);
    }
    Operand known =
        step instanceof FieldInsnNode field
            ? constant(field)
            : opcode == Opcodes.NEW ? new Made(namedBy(step)) : null;
    return known != null ? known : declared(TYPES.newOperation(step));
  }

  private @Nullable Operand constant(FieldInsnNode wanted) {
    Class<?> owner = code.classOf(Type.getObjectType(wanted.owner));
    try {
      // To read it earlier would run the class's initializer.
      if (Direct.ON && !Direct.UNSAFE.shouldBeInitialized(owner)) {
        Field field = owner.getDeclaredField(wanted.name);
        boolean isFixed = Modifier.isFinal(field.getModifiers()) && field.trySetAccessible();
        Object value = isFixed ? field.get(null) : null;
        if (value != null && !field.getType().isPrimitive()) {
          return new Real(value, false);
        }
      }
    } catch (ReflectiveOperationException | LinkageError | SecurityException hidden) {
      // Its declared type is still known.
    }
    return wanted.name.equals("MODULE$") ? new Made(owner) : null;
  }

  @Override
  public Operand copyOperation(AbstractInsnNode step, Operand value) {
    return value;
  }

  @Override
  public @Nullable Operand unaryOperation(AbstractInsnNode step, Operand value)
      throws AnalyzerException {
    Operand known = null;
    if (step.getOpcode() == Opcodes.CHECKCAST) {
      boolean narrows = value instanceof Some some && !namedBy(step).isAssignableFrom(some.type());
      known = narrows ? null : value;
    } else if (step.getOpcode() == Opcodes.INSTANCEOF) {
      Class<?> type = walk.decideBy(value);
      known = type == null ? null : new Whole(namedBy(step).isAssignableFrom(type) ? 1 : 0);
    } else if (step.getOpcode() == Opcodes.GETFIELD && value instanceof Real holder) {
      known = read(holder, (FieldInsnNode) step);
    }
    return known != null ? known : declared(TYPES.unaryOperation(step, ANY));
  }

  private @Nullable Operand read(Real holder, FieldInsnNode wanted) {
    boolean isContent = holder.isContent() || holder.value() == walk.message;
    for (Field field : FIELDS.get(code.classOf(Type.getObjectType(wanted.owner)))) {
      boolean isFinal = Modifier.isFinal(field.getModifiers());
      // A message that has been sent stays as it is, but for what it works out lazily.
      if (field.getName().equals(wanted.name) && (isFinal || isContent)) {
        if (!field.getDeclaringClass().isInstance(holder.value())) {
          return null;
        }
        Object value = field.getType().isPrimitive() ? null : Reflect.read(field, holder.value());
        return value == null ? null : new Real(value, isContent);
      }
    }
    return null;
  }

  @Override
  public @Nullable Operand binaryOperation(AbstractInsnNode step, Operand one, Operand other)
      throws AnalyzerException {
    return declared(TYPES.binaryOperation(step, ANY, ANY));
  }

  @Override
  public @Nullable Operand ternaryOperation(
      AbstractInsnNode step, Operand array, Operand index, Operand value) {
    return null;
  }

  @Override
  public @Nullable Operand naryOperation(AbstractInsnNode step, List<? extends Operand> values)
      throws AnalyzerException {
    return declared(TYPES.naryOperation(step, List.of()));
  }

  @Override
  public void returnOperation(AbstractInsnNode step, Operand value, Operand expected) {
    throw new UnsupportedOperationException("a walk takes the result itself");
  }

  @Override
  public Operand merge(Operand one, Operand other) {
    throw new UnsupportedOperationException("a walk keeps its ways apart");
  }

  private @Nullable Operand declared(@Nullable BasicValue result) {
    return result == null ? null : newValue(result.getType());
  }

  private Class<?> namedBy(AbstractInsnNode step) {
    return code.classOf(Type.getObjectType(((TypeInsnNode) step).desc));
  }
}
