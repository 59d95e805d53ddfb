package io.causeline.ledger.group;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.util.ProtoUtils;

/**
 * One instance of a monitor in Raft. Its id is never used again, so a vote or an acknowledgement is
 * never given by a process that may have forgotten an earlier one.
 *
 * @param instanceId random
 */
public record Voter(String name, @JsonProperty("life") String instanceId, String address) {

  public static Voter of(RaftPeer peer) {
    String id = peer.getId().toString();
    return new Voter(nameOf(peer.getId()), id.substring(0, id.indexOf('@')), peer.getAddress());
  }

  public static String nameOf(RaftPeerId instance) {
    String id = instance.toString();
    return URLDecoder.decode(id.substring(id.indexOf('@') + 1), UTF_8);
  }

  /** Everyone with a say: during a change, both the new and the old voters. */
  public static List<Voter> allOf(RaftConfigurationProto configuration) {
    return Stream.concat(
            configuration.getPeersList().stream(), configuration.getOldPeersList().stream())
        .map(peer -> of(ProtoUtils.toRaftPeer(peer)))
        .distinct()
        .toList();
  }

  /** Encoded, because Ratis puts it in a JMX name, which allows no colon. */
  public RaftPeerId id() {
    return RaftPeerId.valueOf(instanceId + "@" + URLEncoder.encode(name, UTF_8));
  }

  public RaftPeer peer() {
    return RaftPeer.newBuilder().setId(id()).setAddress(address).build();
  }

  /** The one that follows a name, in a ring of their names. */
  public static Optional<Voter> nextAfter(String name, List<Voter> voters) {
    return voters.stream()
        .min(
            Comparator.<Voter, Boolean>comparing(one -> one.name().compareTo(name) <= 0)
                .thenComparing(Voter::name));
  }
}
