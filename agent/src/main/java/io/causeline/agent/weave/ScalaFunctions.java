package io.causeline.agent.weave;

import java.lang.reflect.Modifier;
import net.bytebuddy.ByteBuddy;
import net.bytebuddy.ClassFileVersion;
import net.bytebuddy.dynamic.loading.ClassLoadingStrategy;
import net.bytebuddy.implementation.MethodCall;
import net.bytebuddy.matcher.ElementMatchers;

/** Wraps the application's Scala functions, whose interface the agent's class loader cannot see. */
public final class ScalaFunctions {
  private static final String FIELD = "inner";

  private ScalaFunctions() {}

  /**
   * The same function with advice around it. A {@link java.lang.reflect.Proxy} would change the
   * checked exceptions that Scala throws freely.
   */
  public static Object advised(Object function, Class<?> advice)
      throws ReflectiveOperationException {
    ClassLoader loader = function.getClass().getClassLoader();
    Class<?> type = Class.forName("scala.Function1", false, loader);
    Class<?> wrapper =
        new ByteBuddy(ClassFileVersion.JAVA_V17)
            .subclass(type)
            .name("io.causeline.wrapped." + advice.getSimpleName())
            .defineField(FIELD, type, Modifier.PUBLIC)
            .method(ElementMatchers.named("apply"))
            .intercept(
                Site.adviceOf(advice)
                    .wrap(MethodCall.invokeSelf().onField(FIELD).withAllArguments()))
            .make()
            .load(type.getClassLoader(), ClassLoadingStrategy.Default.WRAPPER)
            .getLoaded();
    Object wrapped = wrapper.getConstructor().newInstance();
    wrapper.getField(FIELD).set(wrapped, function);
    return wrapped;
  }
}
