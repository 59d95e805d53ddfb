package io.causeline.simulator;

import io.causeline.recorder.shipper.Sender;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One worker's senders: one for each delay that its nodes' links to the monitors have. */
final class Senders implements AutoCloseable {
  private final Map<Integer, Integer> slowLinks;
  private final Map<Integer, Sender> byRoundTrip = new HashMap<>();
  private final List<SlowLink> links = new ArrayList<>();

  Senders(Map<Integer, Integer> slowLinks) throws IOException {
    this.slowLinks = slowLinks;
    byRoundTrip.put(0, Sender.start());
  }

  Sender of(int node) throws IOException {
    int roundTrip = slowLinks.getOrDefault(node, 0);
    Sender sender = byRoundTrip.get(roundTrip);
    if (sender == null) {
      var link = new SlowLink(Duration.ofMillis(roundTrip));
      links.add(link);
      sender = Sender.start(link::entranceFor);
      byRoundTrip.put(roundTrip, sender);
    }
    return sender;
  }

  void beginClosing(int nodeId, Duration limit) {
    byRoundTrip.values().forEach(sender -> sender.beginClosing(nodeId, limit));
  }

  void close(Duration limit) {
    byRoundTrip.values().forEach(sender -> sender.close(limit));
  }

  @Override
  public void close() throws IOException {
    byRoundTrip.values().forEach(Sender::close);
    for (SlowLink link : links) {
      link.close();
    }
  }
}
