package io.causeline.wire;

import java.util.List;

/**
 * What a group of actors are, under one version of the plan. Writers tell roles apart by identity,
 * so keep one instance of each.
 *
 * @param kind the entity type, else the class's simple name
 * @param kinds every kind that a rule could call it by, {@code kind} included
 * @param idScheme equal for roles whose plans turn each actor's id into the same value; 0 if no id
 *     is hashed
 * @param idComparable false if no pattern can tell whether it names such an actor's id
 * @param home for entities and persistent actors, as {@link Homes} has it; otherwise 0
 * @param provisional true if the actor's set-up has yet to show its class. {@code kinds} then has
 *     all that it may turn out to be, and each record gets a {@link RecordKind#CONFIRMED} later
 * @param followsNoRead for a thread: no crossing was read on this strand so far, nor on the
 *     threads' strands that set it up. False where the agent cannot say so
 * @param idSecret what its cluster's {@code IdCodes} are made with; 0 in a scripted run or an
 *     archive that has none
 * @param under for a descendant of a sharded entity, that entity's type; otherwise empty. Each such
 *     actor has an {@code Actor.ancestry}. No rule goes by either
 * @param service of its node, which a batch's writer fills in; empty if that is unknown
 */
public record Role(
    String kind,
    List<String> kinds,
    String className,
    Nature nature,
    int planVersion,
    long idScheme,
    boolean idComparable,
    int home,
    boolean provisional,
    boolean followsNoRead,
    long idSecret,
    String under,
    String service) {

  private static final int ID_COMPARABLE = 1;
  private static final int HAS_HOME = 2;
  private static final int PROVISIONAL = 4;
  private static final int FOLLOWS_NO_READ = 8;
  private static final int HAS_ID_SECRET = 16;
  private static final int IS_UNDER = 32;
  private static final int HAS_SERVICE = 64;

  /** For actors whose class is known. */
  public Role(
      String kind,
      List<String> kinds,
      String className,
      Nature nature,
      int planVersion,
      long idScheme,
      boolean idComparable,
      int home) {
    this(
        kind,
        kinds,
        className,
        nature,
        planVersion,
        idScheme,
        idComparable,
        home,
        false,
        false,
        0,
        "",
        "");
  }

  /** For actors that have no home. */
  public Role(
      String kind,
      List<String> kinds,
      String className,
      Nature nature,
      int planVersion,
      long idScheme,
      boolean idComparable) {
    this(kind, kinds, className, nature, planVersion, idScheme, idComparable, 0);
  }

  /** For a plan that hashes no id. */
  public Role(String kind, List<String> kinds, String className, Nature nature, int planVersion) {
    this(kind, kinds, className, nature, planVersion, 0, true);
  }

  /** The role of those among these actors whose id was not sent. */
  public Role withoutId() {
    return new Role(
        kind,
        kinds,
        className,
        nature,
        planVersion,
        idScheme,
        false,
        home,
        provisional,
        followsNoRead,
        idSecret,
        under,
        service);
  }

  /**
   * The role of those among a thread's records that are known to {@linkplain #followsNoRead follow
   * no read}.
   */
  public Role beforeAnyRead() {
    return new Role(
        kind,
        kinds,
        className,
        nature,
        planVersion,
        idScheme,
        idComparable,
        home,
        provisional,
        true,
        idSecret,
        under,
        service);
  }

  public Role at(int otherHome) {
    return new Role(
        kind,
        kinds,
        className,
        nature,
        planVersion,
        idScheme,
        idComparable,
        otherHome,
        provisional,
        followsNoRead,
        idSecret,
        under,
        service);
  }

  public Role withIdSecret(long secret) {
    return new Role(
        kind,
        kinds,
        className,
        nature,
        planVersion,
        idScheme,
        idComparable,
        home,
        provisional,
        followsNoRead,
        secret,
        under,
        service);
  }

  public Role below(String entityType) {
    return new Role(
        kind,
        kinds,
        className,
        nature,
        planVersion,
        idScheme,
        idComparable,
        home,
        provisional,
        followsNoRead,
        idSecret,
        entityType,
        service);
  }

  public Role ofService(String name) {
    return new Role(
        kind,
        kinds,
        className,
        nature,
        planVersion,
        idScheme,
        idComparable,
        home,
        provisional,
        followsNoRead,
        idSecret,
        under,
        name);
  }

  public boolean hasAncestry() {
    return !under.isEmpty();
  }

  /** Equal for roles under which one entity or persistent actor has one identity. */
  public long identityScheme() {
    return idScheme ^ idSecret;
  }

  /** The provisional role of those among these actors that may yet get any of these kinds. */
  public Role mayBecome(List<String> possible) {
    return new Role(
        kind,
        possible,
        className,
        nature,
        planVersion,
        idScheme,
        idComparable,
        home,
        true,
        followsNoRead,
        idSecret,
        under,
        service);
  }

  /** This role with the class and kinds that an outcome gives it. Identity never changes. */
  public Role confirmedAs(Role outcome) {
    return new Role(
        outcome.kind,
        outcome.kinds,
        outcome.className,
        nature,
        planVersion,
        idScheme,
        idComparable,
        home,
        false,
        false,
        idSecret,
        under,
        service);
  }

  /**
   * For roots, dead letters and continuations that no actor set up. The id is the thread's name.
   */
  public static final Role THREAD = new Role("", List.of(), "", Nature.THREAD, Integer.MAX_VALUE);

  /** How identity and causes work for a role. The order is part of the wire format. */
  public enum Nature {
    PLAIN,
    /** One actor across incarnations, known by its kind, its id and its cluster. */
    ENTITY,
    /** A stream's interpreter: what causes its sends is unknown. */
    OPAQUE,
    THREAD,
    /** An unsharded persistent actor: one across incarnations, known by {@code Actor.identity}. */
    PERSISTENT,
    /**
     * One of the framework's actors that is transport. Every {@code through} passes its answers.
     */
    RELAY
  }

  /**
   * Whether this is a thread that goes on with an actor's long task. Its {@link #kinds} are that
   * actor's, and it is unknown whether what it does is the actor's doing.
   */
  public boolean mayActForAnother() {
    return nature == Nature.THREAD && !kinds.isEmpty();
  }

  /** Whether the agent could not tell the actor's kind, so that any name may mean it. */
  public boolean lacksKind() {
    return className.isEmpty() && (nature == Nature.PLAIN || nature == Nature.PERSISTENT);
  }

  /** Whether it is one of the framework's own actors, or a stream. */
  public boolean isFrameworks() {
    return nature == Nature.OPAQUE || nature == Nature.RELAY;
  }

  /** Whether several incarnations are one actor. */
  public boolean outlivesIncarnations() {
    return nature == Nature.ENTITY || nature == Nature.PERSISTENT;
  }

  public void write(ByteWriter out) {
    out.text(kind).texts(kinds).text(className).varint(nature.ordinal()).varint(planVersion);
    out.varint(idScheme);
    out.int8(
        (idComparable ? ID_COMPARABLE : 0)
            | (home != 0 ? HAS_HOME : 0)
            | (provisional ? PROVISIONAL : 0)
            | (followsNoRead ? FOLLOWS_NO_READ : 0)
            | (idSecret != 0 ? HAS_ID_SECRET : 0)
            | (hasAncestry() ? IS_UNDER : 0)
            | (service.isEmpty() ? 0 : HAS_SERVICE));
    if (home != 0) {
      out.varint(home);
    }
    if (idSecret != 0) {
      out.int64(idSecret);
    }
    if (hasAncestry()) {
      out.text(under);
    }
    if (!service.isEmpty()) {
      out.text(service);
    }
  }

  public static Role read(ByteReader in) {
    String kind = in.text();
    List<String> kinds = in.texts();
    String className = in.text();
    Nature nature = in.oneOf(Nature.values());
    int planVersion = in.count();
    long idScheme = in.varint();
    int flags = in.int8();
    int home = (flags & HAS_HOME) != 0 ? in.count() : 0;
    if (home >>> Homes.BITS != 0) {
      throw new WireException("a role's home is out of range");
    }
    return new Role(
        kind,
        kinds,
        className,
        nature,
        planVersion,
        idScheme,
        (flags & ID_COMPARABLE) != 0,
        home,
        (flags & PROVISIONAL) != 0,
        (flags & FOLLOWS_NO_READ) != 0,
        (flags & HAS_ID_SECRET) != 0 ? in.int64() : 0,
        (flags & IS_UNDER) != 0 ? in.text() : "",
        (flags & HAS_SERVICE) != 0 ? in.text() : "");
  }
}
