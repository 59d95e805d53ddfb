package io.causeline.engine.past;

import io.causeline.engine.host.Situation;
import io.causeline.engine.protocol.CopiesGiven;
import io.causeline.engine.protocol.CopiesWanted;
import java.util.List;

/** The monitors that keep the records, for one study. Its methods may wait, and may throw. */
public interface Keepers {
  /** What this monitor knows now. */
  Situation situation();

  CopiesGiven askSelf(CopiesWanted wanted);

  /** The answers of the live monitors. */
  List<CopiesGiven> askAll(CopiesWanted wanted);

  /** Returns once checking has time to spare. It throws if nobody wants the study any more. */
  void awaitTurn();

  /** The same, after a moment in which further records may come. */
  void pause();

  /** Hears how far the study has come. */
  void reached(long micros);
}
