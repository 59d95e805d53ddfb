package io.causeline.engine.order;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causeline.engine.host.Moment;
import io.causeline.engine.host.NodesById;
import io.causeline.engine.loss.Coverage;
import io.causeline.engine.protocol.Extent;
import io.causeline.report.NodeState;
import io.causeline.wire.Slices;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import org.junit.jupiter.api.Test;

class GraphTest {
  @Test
  void aSliceThatIsUnknownDoesNotHideAnEarlierOneWithLaterRecords() {
    long late = Slices.firstMicro(102) + 1;
    Directory directory = new Directory();
    directory.add(new Extent(100, 100, IntList.of(), late, 0, new long[0]), "m");
    directory.add(new Extent(102, 102, IntList.of(), 0, late, new long[0]), "m");
    NodesById roster = new NodesById();
    roster.set(List.of(new NodeState(1, "east", 1, NodeState.Status.LIVE, 0)));
    Moment moment = new Moment(102, Slices.lastMicro(102), 0, 0);
    Graph graph = new Graph(directory, roster, new Coverage(), moment, 100, time -> false);

    assertThatThrownBy(() -> graph.firstReaching(late)).isInstanceOf(NotYet.class);
    assertThat(graph.open().get(0).extents).containsExactly(101);
    directory.add(new Extent(101, 101, IntList.of(), 0, late, new long[0]), "m");
    graph.answered(true);

    assertThat(graph.firstReaching(late)).isEqualTo(100);
  }
}
