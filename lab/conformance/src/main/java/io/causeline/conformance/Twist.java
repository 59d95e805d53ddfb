package io.causeline.conformance;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** What makes a case hard. With no twist, the engine must decide every trigger. */
enum Twist {
  /** Events share clock readings. */
  TIED_CLOCKS(false),
  /** Each node's clock is off, within the error that it states. */
  SKEWED_CLOCKS(false),
  /** Keys have events with no beginning, or after their end. */
  UNTRUE_HISTORY(false),
  /** A new actor takes an old name. */
  REUSED_NAMES(false),
  /** Conditions divide by zero. */
  FAILING_CONDITIONS(false),
  /** The run has pauses of up to 70 s. */
  LONG_PAUSES(false),
  /** A node's batches are held up until it is declared silent, and then all arrive. */
  SILENT_NODE(false),
  /** One monitor dies, twice, and starts again from its checkpoints. */
  HAND_OVER(false),
  /** Searches and reports soon reach their limits. */
  SMALL_BUDGET(true),
  /** Searches may go back only a few events. */
  SHORT_SEARCH(true),
  LOST_STEPS(true),
  LOST_RECORDS(true),
  LOST_BATCHES(true),
  UNREADABLE_FIELDS(true),
  /** A node dies with its last batches unsent. */
  KILLED_NODE(true),
  /** The monitors stall, and the logs drop that time before some have read it. */
  FULL_LOG(true),
  /** The rules are installed in mid-run, and each node takes them up in its own time. */
  LATE_RULES(true),
  /** Several nodes freeze at one moment with records unsent, and resume about 6 s later in turn. */
  FROZEN_NODES(false),
  /** The last node dies in mid-run and is removed, and its entities start afresh elsewhere. */
  REMOVED_NODE(true),
  /** All monitors die, twice, with findings unstored and some checkpoints lost. */
  CRASHES(true),
  /** The rules are removed in mid-run. */
  REMOVED_RULES(true),
  /** Threads send in order, and threads, steps and continuations wait for results. */
  WAITS(false),
  /** Keys and ids cross the limit of 64 bits, and values are decimals. */
  ODD_VALUES(false),
  /** The entities' ids are hashed. */
  HASHED_IDS(false),
  /** So are the keys, which join those ids. */
  HASHED_KEYS(false),
  /** One node lacks the cluster's key, so it can read nothing that is hashed. */
  WRONG_KEY(true),
  /** Ids are hashed from mid-run on, and the rules keep their state. */
  HASH_ADDED(true),
  /** A field other than the key is unreadable, on the messages of one key only. */
  ONE_KEY_UNREADABLE(true),
  /** Searches are short, and so little is kept decoded that actors' ids must be fetched again. */
  EXPIRED_IDS(true),
  /** Messages between monitors take up to 10 ms, and a few up to 200 ms. */
  SLOW_NETWORK(false),
  /** For up to 2 s, many messages between monitors are lost. */
  LOST_MESSAGES(false),
  /** Nodes say which others they have been associated with. */
  TIES(false),
  /** Only some pairs of nodes talk, some from mid-run on, and only some nodes host entities. */
  FEW_LINKS(false),
  /**
   * The last node talks to nobody and hosts no entity, and it dies with its last batches unsent.
   */
  UNRELATED_DEATH(true),
  /** The last node dies likewise, and the rules ask for causes or for an entity's own events. */
  NEIGHBOUR_DEATH(true),
  /** Some entities have a second incarnation on the last node while the first lives on. */
  SPLIT_BRAIN(false),
  /** The run has pauses of minutes or hours, and windows that span them. */
  OLD_EVENTS(false),
  /** The run is long, and all of its messages have one key. */
  HOT_KEY(false),
  /** A node's batches are held up for 70 s, and then all arrive. */
  LONG_SILENCE(false),
  /** Actors persist messages and leave them unhandled, and some rules say {@code never}. */
  NOTES(false),
  /** In mid-run clauses are added, removed, moved or changed. */
  EDITED_RULES(true),
  /** The first rule is switched off for a while. */
  SWITCHED_RULE(true),
  /** Entities keep to shards, which move now and then. */
  SHARDS(false),
  /** Every rule is about one entity's own events. */
  ENTITY_RULES(false),
  /** A key with only a few events is already judged as a hot one. */
  CROWDED(false),
  /** Entities run in actor systems, which say what cluster they are in. */
  CLUSTERS(false),
  /** An entity goes on elsewhere, and its last incarnation never stops. */
  NEVER_STOPPING(false),
  /** The same, and the next may be in another actor system of the same JVM. */
  TWINS_IN_ONE_JVM(false),
  /** The last node is in another cluster, whose entities have the same type and ids. */
  OTHER_SERVICE(false),
  /** The last node is removed and silent, but runs on. It may join again. */
  RUNS_ON(true),
  /**
   * Steps and set-ups take up to 6 s, and are shipped before they end. Some steps are withdrawn.
   */
  SLOW_STEPS(false),
  /** Some of those take up to 140 s. */
  STUCK_STEPS(true),
  /** Some of those never end. */
  ENDLESS_STEPS(true),
  /**
   * Actors that have stopped are found gone, by looks and by dead letters, which have listeners.
   */
  FOUND_GONE(false),
  /** The agents remember no end, so they give only the name that was found free. */
  FORGOTTEN_ENDS(false),
  /** Order passes through journals' queries and Kafka, whose writes learn their positions late. */
  CROSSINGS(false),
  /** It passes through calls too, and some positions, proofs and reads' effects are unknown. */
  EXITS(true),
  /** A query may read an event before its actor has heard that it is stored. */
  EARLY_READS(false),
  /** Timers repeat, and each run comes after the one before. Some have no set-up. */
  PERIODIC_TASKS(false),
  /** A failure, in a step or a set-up, may shut its node's workers and entities down. */
  FATAL_ERRORS(false),
  /** The node that is removed was a container, and its successor ships all but what it owed. */
  KILLED_CONTAINER(true),
  /** A message's value is a collection, whose elements may also serve as keys. */
  COLLECTIONS(false),
  /** The monitors stall, and then catch up. */
  BACKLOG(false),
  /** Each node's batches are once 2 to 8 s late. The monitors wait as long as real ones do. */
  LATE_NODES(false),
  /** Entities work through old messages, which newer ones overtake, and every rule counts steps. */
  LONG_MAILBOXES(false),
  /**
   * Nodes are of several services, and the rules apply to two. An unrelated node of another service
   * says that it hosts entities.
   */
  SCOPES(false),
  /** Entities recover what they, or a JVM with no agent, wrote to a journal. */
  RECOVERIES(true),
  /** The rules declare some crossings unmonitored. */
  UNMONITORED(true),
  /** Every trigger is a sequence, and most of its events have a window. */
  TIMED_SEQUENCES(false),
  /** One node fills each long mailbox, and most steps only send. */
  ONE_FEEDER(false),
  /** For a time one node stamps its messages 5 s too early, as after a freeze, and then owns up. */
  EARLY_STAMPS(true);

  /** The trillion seeds from here on draw {@link #EARLY_STAMPS}. */
  static final long FIRST_EARLY = 23_000_000_000_000L;

  /** The trillion seeds from here on draw {@link #TIMED_SEQUENCES}. */
  static final long FIRST_TIMED = 17_000_000_000_000L;

  /** The trillion seeds from here on draw {@link #SCOPES}. */
  static final long FIRST_SCOPE = 11_000_000_000_000L;

  /** The trillion seeds from here on draw {@link #LONG_MAILBOXES}. */
  static final long FIRST_MAILBOX = 9_000_000_000_000L;

  /** The rest of that trillion draws {@link #ONE_FEEDER} too. */
  static final long FIRST_FEEDER = 9_500_000_000_000L;

  /** Seeds from here on draw the untidy lives of real clusters. Lower ones keep their meaning. */
  static final long FIRST_UNTIDY = 10_000_000_000L;

  /** A trillion seeds from here on have collections. */
  static final long FIRST_COLLECTION = 7_000_000_000_000L;

  /** Seeds from here on may draw slow steps too. */
  static final long FIRST_SLOW = 40_000_000_000L;

  /** Seeds from here on may draw actors that are found gone. */
  static final long FIRST_GONE = 70_000_000_000L;

  /** Seeds from here on draw crossings. */
  static final long FIRST_CROSSING = 100_000_000_000L;

  /** Seeds from here on may draw periodic tasks and fatal errors too. */
  static final long FIRST_PERIODIC = 130_000_000_000L;

  /** With only these, the engine must still decide every trigger. */
  static final Set<Twist> HARMLESS =
      EnumSet.of(
          WAITS,
          ODD_VALUES,
          COLLECTIONS,
          SLOW_NETWORK,
          HAND_OVER,
          TIES,
          FEW_LINKS,
          OLD_EVENTS,
          HOT_KEY,
          NOTES,
          SHARDS,
          ENTITY_RULES,
          CROWDED,
          SLOW_STEPS,
          PERIODIC_TASKS,
          FATAL_ERRORS,
          FOUND_GONE,
          FORGOTTEN_ENDS,
          CROSSINGS,
          EARLY_READS,
          CLUSTERS,
          BACKLOG,
          LATE_NODES,
          LONG_MAILBOXES,
          SCOPES,
          TIMED_SEQUENCES,
          ONE_FEEDER);

  /** These lose nothing for good, so every violation must become a report in the end. */
  static final Set<Twist> DELAYS = EnumSet.of(SILENT_NODE, LONG_SILENCE, FROZEN_NODES, STUCK_STEPS);

  /** Whether a chain may rightly lack events because of it. */
  final boolean cutsChains;

  Twist(boolean cutsChains) {
    this.cutsChains = cutsChains;
  }

  /**
   * Drawn apart from the faults, so that rare seeds from before these twists keep their meaning.
   */
  static Set<Twist> drawOfApplication(long seed) {
    var dice = new Dice(seed, "application");
    Set<Twist> twists = EnumSet.noneOf(Twist.class);
    // Every case from 915,200,000 to 915,299,999 has old events.
    if (seed / 100_000 == 9_152) {
      twists.add(SHORT_SEARCH);
    }
    if (dice.percent(35)) {
      twists.add(WAITS);
    }
    if (dice.percent(10)) {
      twists.add(ODD_VALUES);
    }
    if (dice.percent(8)) {
      twists.add(dice.percent(50) ? EXPIRED_IDS : ONE_KEY_UNREADABLE);
    }
    if (dice.percent(15)) {
      twists.add(dice.pick(List.of(HASHED_IDS, HASHED_KEYS, HASH_ADDED)));
      if (dice.percent(40)) {
        twists.add(WRONG_KEY);
      }
    }
    if (dice.percent(25)) {
      twists.add(SLOW_NETWORK);
    }
    if (dice.percent(8)) {
      twists.add(LOST_MESSAGES);
    }
    return twists;
  }

  /** No rare seed from before the situations ends so. */
  static boolean hasSituation(long seed) {
    return seed % 1_000 >= 950
        || isAboutEntities(seed)
        || (seed % 1_000 >= 610 && seed % 1_000 < 780);
  }

  private static boolean isAboutEntities(long seed) {
    return seed % 1_000 >= 900 && seed % 1_000 < 930;
  }

  /**
   * Puts a case into one situation of real life. Half are cleared of other faults, so that a
   * needless gap shows. The rest keep them and may gain more, so that a guess shows.
   */
  static void addSituation(long seed, Set<Twist> twists) {
    if (!hasSituation(seed)) {
      return;
    }
    var dice = new Dice(seed, "situation");
    if (isAboutEntities(seed)) {
      twists.retainAll(Set.of(WAITS, SLOW_NETWORK, HAND_OVER, REMOVED_NODE, LOST_BATCHES));
      twists.addAll(
          Set.of(
              TIES,
              ENTITY_RULES,
              NEIGHBOUR_DEATH,
              dice.pick(List.of(FEW_LINKS, SPLIT_BRAIN, SHARDS))));
      return;
    }
    Twist situation =
        seed % 1_000 >= 950
            ? dice.pick(List.of(EDITED_RULES, EDITED_RULES, SWITCHED_RULE))
            : dice.percent(3)
                ? HOT_KEY
                : dice.pick(
                    List.of(
                        FEW_LINKS,
                        FEW_LINKS,
                        UNRELATED_DEATH,
                        NEIGHBOUR_DEATH,
                        NEIGHBOUR_DEATH,
                        SPLIT_BRAIN,
                        OLD_EVENTS,
                        OLD_EVENTS,
                        LONG_SILENCE));
    if (dice.percent(50)) {
      twists.retainAll(HARMLESS);
    } else if (situation == NEIGHBOUR_DEATH) {
      twists.add(dice.pick(List.of(SPLIT_BRAIN, SPLIT_BRAIN, LATE_RULES, UNREADABLE_FIELDS)));
    }
    if (situation == FEW_LINKS || situation == SPLIT_BRAIN) {
      twists.add(
          dice.pick(List.of(KILLED_NODE, KILLED_NODE, REMOVED_NODE, LOST_BATCHES, LOST_RECORDS)));
    }
    twists.add(situation);
    if (Edits.areIn(twists)) {
      twists.removeAll(Set.of(LATE_RULES, REMOVED_RULES, HASH_ADDED));
    }
    twists.add(TIES);
    if (dice.percent(35)) {
      twists.add(NOTES);
    }
  }

  /** Half are cleared of other faults, under whose gaps a guess could hide. */
  static void addUntidyLives(long seed, Set<Twist> twists) {
    if (seed < FIRST_UNTIDY) {
      return;
    }
    var dice = new Dice(seed, "untidy");
    if (dice.percent(50)) {
      twists.retainAll(HARMLESS);
    }
    List<Twist> untidy =
        List.of(CLUSTERS, NEVER_STOPPING, TWINS_IN_ONE_JVM, OTHER_SERVICE, RUNS_ON);
    twists.addAll(List.of(TIES, CLUSTERS, dice.pick(untidy)));
    if (dice.percent(30)) {
      twists.add(dice.pick(untidy));
    }
    if (twists.contains(OTHER_SERVICE) || twists.contains(RUNS_ON)) {
      // These give the last node another part.
      twists.removeAll(Set.of(SPLIT_BRAIN, REMOVED_NODE, UNRELATED_DEATH));
    }
  }

  static boolean areHarmlessButForStuckSteps(Set<Twist> twists) {
    return twists.stream().allMatch(twist -> twist == STUCK_STEPS || HARMLESS.contains(twist));
  }

  static void addTasksAndErrors(long seed, Set<Twist> twists) {
    var dice = new Dice(seed, "periodic");
    for (Twist twist : List.of(PERIODIC_TASKS, FATAL_ERRORS)) {
      if (seed >= FIRST_PERIODIC && dice.percent(50)) {
        twists.add(twist);
      }
    }
  }

  /** In every tenth billion of seeds, each node's clock has an error of its own. */
  static boolean hasUnequalClocks(long seed) {
    return seed / 1_000_000_000 % 10 == 7;
  }

  static void addUnequalClocks(long seed, Set<Twist> twists) {
    if (hasUnequalClocks(seed)) {
      twists.add(SKEWED_CLOCKS);
      twists.remove(TIED_CLOCKS);
    }
  }

  /** Seeds whose billions end in 8. In the others no node is waited for beyond 5 s. */
  static void addLateNodes(long seed, Set<Twist> twists) {
    if (seed / 1_000_000_000 % 10 == 8) {
      if (new Dice(seed, "late").percent(50)) {
        twists.retainAll(HARMLESS);
      }
      twists.add(LATE_NODES);
    }
  }

  static void addLongMailboxes(long seed, Set<Twist> twists) {
    if (seed >= FIRST_MAILBOX && seed < FIRST_MAILBOX + 1_000_000_000_000L) {
      if (new Dice(seed, "mailboxes").percent(50)) {
        twists.retainAll(HARMLESS);
      }
      // Its rules join an id with a key, so both must be hashed alike.
      twists.removeAll(Set.of(HOT_KEY, HASH_ADDED, HASHED_IDS, WRONG_KEY));
      twists.add(LONG_MAILBOXES);
      if (seed >= FIRST_FEEDER) {
        twists.add(ONE_FEEDER);
        // Each of these breaks most feeds.
        if (new Dice(seed, "feeder").percent(80)) {
          twists.removeAll(
              Set.of(CROSSINGS, EXITS, EARLY_READS, SLOW_STEPS, STUCK_STEPS, ENDLESS_STEPS));
        }
      }
    }
  }

  /** Two in three of these cases have one death and no other fault, so that verdicts are owed. */
  static void addScopes(long seed, Set<Twist> twists) {
    if (seed >= FIRST_SCOPE && seed < FIRST_SCOPE + 1_000_000_000_000L) {
      var dice = new Dice(seed, "scopes");
      if (dice.percent(65)) {
        twists.retainAll(HARMLESS);
        twists.add(
            dice.pick(List.of(UNRELATED_DEATH, UNRELATED_DEATH, NEIGHBOUR_DEATH, KILLED_NODE)));
      }
      twists.addAll(List.of(SCOPES, TIES));
    }
  }

  /** Half of the stalls leave all their time in the log. */
  static void addBacklog(long seed, Set<Twist> twists) {
    if (new Dice(seed, "backlog").percent(50) && twists.remove(FULL_LOG)) {
      twists.add(BACKLOG);
    }
  }

  static void addTimedSequences(long seed, Set<Twist> twists) {
    if (seed >= FIRST_TIMED && seed < FIRST_TIMED + 1_000_000_000_000L) {
      twists.remove(HOT_KEY);
      twists.add(TIMED_SEQUENCES);
    }
  }

  /**
   * News counts most in long mailboxes. The other faults go, since a guess could hide under them.
   */
  static void addEarlyStamps(long seed, Set<Twist> twists) {
    if (seed >= FIRST_EARLY && seed < FIRST_EARLY + 1_000_000_000_000L) {
      twists.retainAll(HARMLESS);
      twists.removeAll(Set.of(HOT_KEY, CROSSINGS, EARLY_READS, SLOW_STEPS));
      twists.add(EARLY_STAMPS);
      if (seed % 2 == 1) {
        twists.add(LONG_MAILBOXES);
      }
    }
  }

  static void addSlowSteps(long seed, Set<Twist> twists) {
    var dice = new Dice(seed, "slow");
    if (seed >= FIRST_SLOW && dice.percent(50)) {
      if (dice.percent(35)) {
        twists.retainAll(HARMLESS);
      }
      twists.add(SLOW_STEPS);
      twists.add(dice.pick(List.of(SLOW_STEPS, SLOW_STEPS, STUCK_STEPS, ENDLESS_STEPS)));
    }
  }

  static void addActorsFoundGone(long seed, Set<Twist> twists) {
    var dice = new Dice(seed, "gone");
    if (seed >= FIRST_GONE && dice.percent(40)) {
      twists.add(FOUND_GONE);
      twists.add(dice.pick(List.of(FOUND_GONE, FORGOTTEN_ENDS)));
    }
  }

  /**
   * Seeds whose billions end in 6 draw these. Half have no other fault, so a needless gap shows.
   */
  static void addKilledContainer(long seed, Set<Twist> twists) {
    if (seed / 1_000_000_000 % 10 == 6) {
      if (new Dice(seed, "container").percent(50)) {
        twists.retainAll(HARMLESS);
      }
      // These give the last node another part.
      twists.removeAll(Set.of(OTHER_SERVICE, RUNS_ON, UNRELATED_DEATH, NEIGHBOUR_DEATH));
      twists.addAll(List.of(REMOVED_NODE, KILLED_CONTAINER));
    }
  }

  /** Earlier seeds keep their runs. */
  static boolean diesWhileStarting(long seed, Set<Twist> twists) {
    return seed >= 160_000_000_000L
        && twists.contains(KILLED_CONTAINER)
        && new Dice(seed, "last start").percent(50);
  }

  /** The twists that it replaces disguise plain values. */
  static void addCollections(long seed, Set<Twist> twists) {
    if (seed / 1_000_000_000_000L == FIRST_COLLECTION / 1_000_000_000_000L) {
      twists.removeAll(Set.of(ODD_VALUES, HASHED_KEYS, ONE_KEY_UNREADABLE));
      twists.add(COLLECTIONS);
    }
  }

  static void addCrossings(long seed, Set<Twist> twists) {
    if (seed < FIRST_CROSSING) {
      return;
    }
    var dice = new Dice(seed, "crossing");
    if (dice.percent(60)) {
      twists.retainAll(HARMLESS);
      twists.add(dice.pick(List.of(NOTES, SKEWED_CLOCKS, FEW_LINKS, UNRELATED_DEATH)));
    }
    twists.addAll(List.of(CROSSINGS, dice.pick(List.of(NOTES, EXITS, EXITS, EARLY_READS))));
    if (twists.contains(EARLY_READS)) {
      twists.add(NOTES);
    }
  }

  static Set<Twist> drawOfFaults(long seed, Dice dice) {
    var extras = new Dice(seed, "installation");
    Set<Twist> twists = EnumSet.noneOf(Twist.class);
    for (int left = dice.pick(0, 0, 0, 1, 1, 1, 2, 4); left > 0; left--) {
      twists.add(values()[dice.below(LATE_RULES.ordinal())]);
    }
    if (extras.percent(8)) {
      twists.add(LATE_RULES);
    }
    if (extras.percent(12)) {
      twists.add(FROZEN_NODES);
    }

    if (seed % 9 == 5) {
      twists.add(REMOVED_NODE);
    }
    if (seed % 31 == 10 || seed % 31 == 25 || seed % 31 == 26) {
      twists.add(CRASHES);
      twists.remove(HAND_OVER);

      if (extras.percent(40)) {
        twists.add(FULL_LOG);
      }
    }
    if (seed % 31 == 0 || seed % 31 == 10) {
      twists.add(REMOVED_RULES);
    }
    // Skewing follows the events in causal order, which only distinct times give.
    if (twists.contains(SKEWED_CLOCKS)) {
      twists.remove(TIED_CLOCKS);
    }
    return twists;
  }
}
