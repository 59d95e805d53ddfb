package scala.runtime;

/** Stands in for the marker of a Scala 3 enum's cases that have no parameters. */
public interface EnumValue {}
