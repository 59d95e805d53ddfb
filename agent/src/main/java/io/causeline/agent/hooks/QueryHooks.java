package io.causeline.agent.hooks;

import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.core.Journals;
import io.causeline.agent.trace.fetched.Queries;
import io.causeline.agent.weave.Advice.FieldValue;
import io.causeline.agent.weave.Advice.OnMethodEnter;
import io.causeline.agent.weave.Advice.OnMethodExit;
import io.causeline.agent.weave.Advice.Return;
import io.causeline.agent.weave.Advice.This;
import io.causeline.agent.weave.Hook;
import io.causeline.wire.WriteOutcome;
import org.jspecify.annotations.Nullable;

/**
 * A journal's queries. Every plugin makes the framework's envelopes, and pushes them to a stream.
 */
public final class QueryHooks {
  private static final String ENVELOPE = "persistence.query.EventEnvelope";
  private static final String TYPED_ENVELOPE = "persistence.query.typed.EventEnvelope";
  private static final String REJECTED = "persistence.JournalProtocol$WriteMessageRejected";

  private QueryHooks() {}

  /** A query that reads later events must not wait for this one to be confirmed. */
  @Hook(
      in = {REJECTED, "persistence.JournalProtocol$WriteMessageFailure"},
      method = "cause")
  public static final class NotWritten {
    @OnMethodEnter
    public static void enter(@This Object reply, @FieldValue("message") Object event) {
      boolean rejected = Framework.nameOf(reply.getClass()).equals(REJECTED);
      Journals.notWritten(event, rejected ? WriteOutcome.NEVER : WriteOutcome.UNKNOWN);
    }
  }

  @Hook(in = "persistence.PersistentImpl", method = "timestamp")
  public static final class LookAtEvent {
    @OnMethodExit
    public static void exit(
        @FieldValue("persistenceId") String persistenceId,
        @FieldValue("sequenceNr") long number,
        @FieldValue("writerUuid") @Nullable String writer,
        @Return long timestamp) {
      Queries.lookAtEvent(persistenceId, number, timestamp, writer == null ? "" : writer);
    }
  }

  @Hook(
      in = {ENVELOPE, TYPED_ENVELOPE},
      method = "timestamp")
  public static final class LookAtEnvelope {
    @OnMethodExit
    public static void exit(
        @This Holder envelope,
        @FieldValue("persistenceId") String persistenceId,
        @Return long timestamp) {
      Queries.lookAtEnvelope(envelope, persistenceId, timestamp);
    }
  }

  @Hook(
      in = {ENVELOPE, TYPED_ENVELOPE},
      method = Hook.CONSTRUCTOR)
  public static final class MakeEnvelope {
    @OnMethodExit
    public static void exit(
        @This Holder envelope,
        @FieldValue("persistenceId") String persistenceId,
        @FieldValue("sequenceNr") long number,
        @FieldValue("timestamp") long timestamp) {
      Queries.made(envelope, persistenceId, number, timestamp);
    }
  }
}
