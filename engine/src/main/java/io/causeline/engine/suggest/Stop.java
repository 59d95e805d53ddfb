package io.causeline.engine.suggest;

/** A kind of actor that a path passes. {@code isKeyed} says that its id is the flow's key. */
record Stop(String kind, boolean isKeyed) {}
