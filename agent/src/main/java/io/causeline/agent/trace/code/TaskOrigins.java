package io.causeline.agent.trace.code;

import io.causeline.agent.trace.Adapter;
import io.causeline.agent.trace.ClassFacts;
import io.causeline.agent.trace.Framework;
import io.causeline.recorder.base.ClassBits;
import io.causeline.recorder.jit.DontInline;

/** Whose a task is, going by its class. */
public final class TaskOrigins {
  public static final String GUAVA = "com.google.common.util.concurrent.";

  public enum Origin {
    LIBRARY,
    MAILBOX,
    APPLICATION,
    /** It is whose the task inside it is. */
    ADAPTER,
    /** It is the application's if it holds a function of the application's. */
    FRAMEWORK
  }

  private static final Origin[] ORIGINS = Origin.values();

  @SuppressWarnings("EnumOrdinal")
  private static final ClassBits ORIGIN_NUMBERS = ClassFacts.bits(type -> originOf(type).ordinal());

  private TaskOrigins() {}

  /** Whether this class is neither the platform's, the framework's, nor a known library's. */
  public static boolean isApplicationsCode(Class<?> type) {
    return originOf(type) == Origin.APPLICATION && !Framework.isPlatform(type.getName());
  }

  public static boolean isApplications(Object task) {
    Origin origin = originOfTask(task);
    return origin == Origin.APPLICATION
        || origin == Origin.ADAPTER
        || (origin == Origin.FRAMEWORK && Authors.isApplication(task));
  }

  @DontInline
  public static boolean isLibrarys(Object task) {
    Origin origin = originOfTask(task);
    return origin == Origin.LIBRARY || origin == Origin.MAILBOX;
  }

  public static Origin originOfTask(Object task) {
    return ORIGINS[ORIGIN_NUMBERS.of(task)];
  }

  /** The JDK puts its proxies, for handlers and for method handles, in modules of no layer. */
  static boolean isProxy(Class<?> type) {
    return type.getModule().isNamed() && type.getModule().getLayer() == null;
  }

  private static Origin originOf(Class<?> type) {
    // A thread that is given as a task is the application's way to hold one, and so is a proxy.
    if (type != Thread.class
        && !isProxy(type)
        && Framework.startsWithAny(type.getName(), Libraries.PLUMBING)) {
      return Framework.isA(type, "dispatch.Mailbox") ? Origin.MAILBOX : Origin.LIBRARY;
    } else if (Adapter.class.isAssignableFrom(type)) {
      return Origin.ADAPTER;
    }
    return Framework.owns(type) ? Origin.FRAMEWORK : Origin.APPLICATION;
  }
}
