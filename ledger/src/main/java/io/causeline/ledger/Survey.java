package io.causeline.ledger;

import io.causeline.ledger.Peers.Call;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Asks every monitor that has been heard of how it stands. */
final class Survey {
  private final Peers peers;
  private final Set<String> addresses = ConcurrentHashMap.newKeySet();

  private final List<String> founders;
  private volatile @Nullable String mismatch;

  Survey(Peers peers, List<Member> founders) {
    this.peers = peers;
    this.founders = founders.stream().map(Member::ledgerAddress).toList();
    addresses.addAll(this.founders.subList(0, Math.min(founders.size(), Membership.VOTERS_MAX)));
  }

  /** The asker's own standing, then that of each other monitor that answers in time. */
  List<Standing> take(Standing own) {
    learnFrom(own);
    // A monitor with no data says where it is, so that a recovery can give it a lost one's seat.
    byte[] question = own.clusterId() == 0 ? Codec.write(own.self().address()) : Peers.NOTHING;
    Set<String> mismatches = ConcurrentHashMap.newKeySet();
    List<CompletableFuture<Standing>> asked =
        addresses.stream()
            .filter(address -> !address.equals(own.self().address()))
            .map(
                address ->
                    peers
                        .call(address, Call.STANDING, question)
                        .whenComplete(
                            (reply, failure) -> {
                              if (failure != null) {
                                Optional.ofNullable(FormatCheck.mismatch(address, failure))
                                    .ifPresent(mismatches::add);
                              }
                            }))
            .map(reply -> reply.thenApply(json -> Codec.read(json, Standing.class)))
            .toList();
    List<Standing> answers = new ArrayList<>(List.of(own));
    asked.stream()
        .map(reply -> reply.exceptionally(silent -> null).join())
        .filter(Objects::nonNull)
        .forEach(answers::add);
    answers.forEach(this::learnFrom);
    // The other founders are asked only at need, since forty that all ask each other are a load.
    if (answers.size() == 1) {
      founders.stream().filter(it -> !addresses.contains(it)).findFirst().ifPresent(addresses::add);
    }
    mismatch = mismatches.stream().sorted().findFirst().orElse(null);
    return answers;
  }

  /** The problem as given, unless the last survey met a monitor of another format. */
  String explain(String problem) {
    return Objects.requireNonNullElse(mismatch, problem);
  }

  byte[] answer(byte[] question, Standing own) {
    if (question.length > 0) {
      addresses.add(Codec.read(question, String.class));
    }
    return Codec.write(own);
  }

  private void learnFrom(Standing standing) {
    standing.voters().forEach(voter -> addresses.add(voter.address()));
  }
}
