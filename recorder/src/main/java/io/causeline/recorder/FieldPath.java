package io.causeline.recorder;

import io.causeline.wire.Values;

/** Reads one field, such as {@code order.customer.id()}, from messages of one class. */
final class FieldPath {
  private final String[] parts;
  private final Member first;

  /** The later parts are looked up in the class that each value turns out to have. */
  private final ClassTable<Member>[] later;

  @SuppressWarnings("unchecked")
  FieldPath(Class<?> messageClass, String path) {
    parts = path.split("\\.");
    first = Member.find(messageClass, parts[0]);
    later = (ClassTable<Member>[]) new ClassTable<?>[parts.length];
    for (int part = 1; part < parts.length; part++) {
      later[part] = new ClassTable<>();
    }
  }

  boolean isAbsent() {
    return first == Member.ABSENT;
  }

  void read(Object message, ValueSlots into, int slot) {
    try {
      Object owner = message;
      Member member = first;
      for (int part = 1; part < parts.length; part++) {
        owner = member.object(owner);
        if (owner == null || owner == Values.UNREADABLE) {
          into.putObject(slot, Values.UNREADABLE);
          return;
        }
        member = member(part, owner.getClass());
      }
      member.read(owner, into, slot);
    } catch (Throwable thrownByTheApplication) {
      into.putObject(slot, Values.UNREADABLE);
    }
  }

  private Member member(int part, Class<?> type) {
    Member known = later[part].get(type);
    return known != null ? known : later[part].put(type, Member.find(type, parts[part]));
  }
}
