package io.causeline.engine.owner;

import io.causeline.engine.plan.RecordTypes;
import io.causeline.engine.protocol.Announcement;
import io.causeline.engine.protocol.Outline;
import io.causeline.wire.Keys;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a pattern such as {@code Kill(shipment: s)} means, where the framework's {@code
 * Kill} is never recorded and has no such field. No single node can: the application's own class
 * may be in another service.
 */
final class OwnNames {
  private final RecordTypes types;
  private final LongSet said = new LongOpenHashSet();

  OwnNames(RecordTypes types) {
    this.types = types;
  }

  /** The outline, in which such an event is unrecorded unless the application has the name. */
  Outline resolve(Outline outline) {
    for (Announcement announcement : outline.announcements()) {
      if (announcement.kind() == Announcement.Kind.OWN_NAME) {
        said.add(announcement.number());
      }
    }
    List<Announcement> resolved = new ArrayList<>(outline.announcements().size());
    for (Announcement announcement : outline.announcements()) {
      switch (announcement.kind()) {
        case OWN_NAME -> {}
        case UNRECORDED_UNLESS_OWN -> {
          if (!isOwn(announcement.key().get(0), announcement.key().get(1))) {
            resolved.add(as(Announcement.Kind.UNREADABLE_KEY, announcement, announcement.number()));
            resolved.add(as(Announcement.Kind.UNRECORDED, announcement, 0));
          }
        }
        default -> resolved.add(announcement);
      }
    }
    return outline.withAnnouncements(resolved);
  }

  /** A library's class is among no node's own, so it is known only by its records. */
  private boolean isOwn(@Nullable Object name, @Nullable Object field) {
    return said.contains(Keys.code(name)) || types.hasMet(name, field);
  }

  private static Announcement as(Announcement.Kind kind, Announcement it, long number) {
    return new Announcement(
        kind, 0, it.from(), it.to(), it.subject(), it.reason(), number, List.of());
  }
}
