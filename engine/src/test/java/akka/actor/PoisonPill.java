package akka.actor;

/** Has the name of a message whose receive is never recorded. */
public final class PoisonPill {}
