package io.causeline.truth;

/**
 * A kind of actor, declared in a {@link Schema}.
 *
 * @param name the entity type, else the class's simple name
 * @param entity true if every start with one id is an incarnation of one actor
 * @param parentPath such as "/user/sagas"; the actor's path is this, a slash and its id
 * @param id the form of the entity id, else of the actor's name
 */
public record ActorKind(
    int index, String name, boolean entity, String className, String parentPath, Field id) {}
