package io.causeline.report;

import java.time.Instant;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Asks for a {@link Story}. It throws {@link IllegalArgumentException}, with words for the user, if
 * its parts do not fit together.
 *
 * @param key the value of a field, or an actor's id
 * @param field the only field in which the key counts
 * @param actor as "Kind/id", in place of a key
 * @param since a length of time as a rule writes it, such as "2h"
 * @param from null for {@code since} before the end
 * @param to null for the latest time of which all records have come
 * @param why an event's id or a message's name. Only that event and its causes are wanted
 * @param after the same, for its effects
 * @param limit the most matches on a page. It has the latest
 * @param page an earlier story's {@code next}
 */
public record StoryQuery(
    @Nullable String key,
    @Nullable String field,
    @Nullable String actor,
    @Nullable String since,
    @Nullable Instant from,
    @Nullable Instant to,
    @Nullable String why,
    @Nullable String after,
    int limit,
    @Nullable Page page) {
  public static final String SINCE_USUAL = "10m";
  public static final int LIMIT_USUAL = 200;
  public static final int LIMIT_MOST = 1_000;

  public StoryQuery {
    require((key == null) != (actor == null), "give either a key or an actor");
    require(
        actor == null || actor.indexOf('/') > 0, "an actor is a kind and an id, such as Dock/D-12");
    require(field == null || key != null, "a field goes with a key, and not with an actor");
    require(since == null || from == null, "give only one of since and from");
    require(from == null || to == null || !from.isAfter(to), "from is later than to");
    require(why == null || after == null, "give only one of why and after");
    require(limit >= 1 && limit <= LIMIT_MOST, "limit must be from 1 to " + LIMIT_MOST);
  }

  public static StoryQuery ofKey(String key, String since) {
    return new StoryQuery(key, null, null, since, null, null, null, null, LIMIT_USUAL, null);
  }

  public static StoryQuery ofActor(String actor, String since) {
    return new StoryQuery(null, null, actor, since, null, null, null, null, LIMIT_USUAL, null);
  }

  public StoryQuery inPagesOf(int most, @Nullable String next) {
    return new StoryQuery(key, field, actor, since, from, to, why, after, most, Page.parse(next));
  }

  public StoryQuery focusedOn(@Nullable String causesOf, @Nullable String effectsOf) {
    return new StoryQuery(key, field, actor, since, from, to, causesOf, effectsOf, limit, page);
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new IllegalArgumentException(otherwise);
    }
  }

  /**
   * Where a page ends. It keeps the first page's time, which would otherwise move with the clock.
   * Matches are in the order of their slices, then clocks, then ids.
   */
  public record Page(long from, long to, long slice, long clock, long record) {
    public static @Nullable Page parse(@Nullable String text) {
      if (text == null) {
        return null;
      }
      require(
          text.matches("(\\p{XDigit}{1,13}-){4}\\p{XDigit}{1,16}"),
          "the page must be the next of an earlier answer");
      long[] parts =
          Stream.of(text.split("-")).mapToLong(it -> Long.parseUnsignedLong(it, 16)).toArray();
      return new Page(parts[0], parts[1], parts[2], parts[3], parts[4]);
    }

    @Override
    public String toString() {
      return "%x-%x-%x-%x-%x".formatted(from, to, slice, clock, record);
    }
  }
}
