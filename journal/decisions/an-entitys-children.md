# Naming an entity's children

## The problem

Each of Eclipse Ditto's things has a child `pa`, so every writer in every report was `ThingPersistenceActor/pa`.

| Option | Outcome |
|---|---|
| Make the child's id `s161/pa` | A rule that names `Writer("pa")`, or binds the id, would change its meaning |
| Take the entity from the chain | Its parent is mostly there, but nothing says that it is the parent |
| Put it in the child's start, and look that up | A start is often older than all kept records |
| One value of a new type, with both parts | It would not be recognised as the entity's id, which the batch mostly has already, so 36 bytes of a UUID would be spelt out again |
| **A second value for each such actor in a batch, and the entity's type in the role** | Chosen. The value is mostly a reference to an equal one |

Only reports read it. An event's `actor` stays as it was, since groups, searches and users' scripts go by the kind in it. The new name is its `path`.

The ring has no memory of actors, so each of such a child's records carries the entity's id there. Other actors pay one test of a field.
The agent's process passes the value on only if the child's own id is sent in the clear, which it is not below a hashed entity.
