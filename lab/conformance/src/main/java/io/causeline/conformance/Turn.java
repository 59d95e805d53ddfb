package io.causeline.conformance;

import io.causeline.engine.Engine;
import io.causeline.report.Findings;
import io.causeline.report.NodeState;
import java.util.List;

/** The batches that an engine is given at one time. */
record Turn(long now, List<byte[]> batches) {
  Findings take(Engine engine, List<NodeState> roster, Ledger ledger) {
    engine.roster(roster, now);
    engine.stored(ledger.openSince);
    engine.ingest(batches);
    return engine.advance();
  }
}
