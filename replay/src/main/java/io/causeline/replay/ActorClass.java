package io.causeline.replay;

/**
 * What a group of scripted actors have in common.
 *
 * @param kind the entity type, else the class's simple name
 * @param parentPath an actor's path is this, a slash and its id
 */
record ActorClass(String kind, boolean entity, String className, String parentPath) {}
