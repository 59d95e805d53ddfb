package io.causeline.engine.trial;

import io.causeline.report.UnheardJvms;
import io.causeline.wire.Sighting;
import java.util.List;
import java.util.Set;

/** What the ledger has heard of the JVMs. It grows while a trial runs, so each call asks anew. */
public interface Testimony {
  List<Sighting> catalog();

  /** The names of the rules' that some JVM has had. */
  Set<String> foundNames();

  UnheardJvms unheardJvms();
}
