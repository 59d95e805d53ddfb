package io.causeline.agent.weave;

import io.causeline.agent.trace.services.Library;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/** Says which methods a class of {@link Advice} is woven into. */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface Hook {
  String CONSTRUCTOR = "<init>";

  /** Classes, named below the framework's root package if they are the framework's. */
  String[] in();

  /**
   * Methods, named without the prefix that Scala gives to a private one. Each class must have each
   * of them, but for these forms:
   *
   * <ul>
   *   <li>{@code one|other} needs either;
   *   <li>{@code Ending#name} is needed only in the classes whose names end so;
   *   <li>{@code name?} is a way in that only some releases have, so that the others miss nothing;
   *   <li>{@code *} stands for any part of a name, prefix included, but for no constructor;
   *   <li>{@code !name} is left out.
   * </ul>
   */
  String[] method();

  /** The number of parameters, where that is needed to choose among overloads. */
  int arity() default -1;

  /** The simple name of the first parameter's type, where that is needed too. */
  String first() default "";

  /** The position of a {@link Runnable} parameter, where that is needed too. */
  int runnableAt() default -1;

  /**
   * If given, the advice surrounds each call of this method, or read of this field, inside the
   * hooked methods. The name may follow the end of its class's name and a dot. {@code name=} is a
   * field's write, and {@code one|other} is either. The arguments are then that instruction's
   * operands, beginning with its receiver. It cannot be used in the JDK's classes, or in a
   * constructor.
   */
  String at() default "";

  /**
   * The {@link Signs} of those releases in which the methods must exist, if not all have them. A
   * class that lacks one where it is needed makes the node a gap.
   */
  String neededWith() default "";

  /** The library that is distrusted if this cannot be woven, where the class does not tell. */
  Library[] library() default {};

  /** The part of the start-up probe that must make this hook fire. */
  Probed probed() default Probed.NO;

  /** The parts of the probe. Remoting, sharding and persistence cannot be started in private. */
  enum Probed {
    NO,
    CLASSIC,
    TYPED
  }
}
