package io.causeline.verifier;

import io.causeline.truth.MessageType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;

/** Gives messages' fields the values that rules and reports use. */
final class Fields {
  private static final Pattern WHOLE = Pattern.compile("0|-?[1-9][0-9]*");

  private final Run run;
  private final Payloads payloads;

  Fields(Run run, Payloads payloads) {
    this.run = run;
    this.payloads = payloads;
  }

  /** The number 42, the decimal 42.0 and the text "42" are one value, at any width. */
  static Object normal(Object value) {
    if (value instanceof String text
        && !text.isEmpty()
        && text.charAt(0) <= '9'
        && WHOLE.matcher(text).matches()) {
      return normal(new BigDecimal(text));
    } else if (value instanceof BigInteger wide) {
      return normal(new BigDecimal(wide));
    } else if (value instanceof BigDecimal decimal) {
      BigDecimal number = decimal.stripTrailingZeros();
      if (number.scale() > 0) {
        return number;
      }
      BigInteger whole = number.toBigInteger();
      return whole.bitLength() < Long.SIZE ? (Object) whole.longValue() : new BigDecimal(whole);
    }
    return value;
  }

  /** A field of the message that the event sends or receives. */
  Object value(int event, int field) {
    int send = run.message(event);
    return normal(typeOf(send).fields().get(field).value(payloads.value(send, field)));
  }

  /** The number that the log has for a send's field. */
  long stored(int send, int field) {
    return payloads.value(send, field);
  }

  MessageType typeOf(int send) {
    return run.schema.messages().get(run.type(send));
  }

  Map<String, Object> all(int send) {
    Map<String, Object> values = new LinkedHashMap<>();
    typeOf(send).fields().forEach(field -> values.put(field.name(), value(send, values.size())));
    return values;
  }

  /** The event in words, for a failure's details. */
  String describe(int event) {
    int life = run.life(event);
    int send = run.message(event);
    return String.format(
        Locale.ROOT,
        "[%s%s %s%s on %s at +%.6f s]",
        life == Run.NONE ? "no actor" : run.actorKind(life).name() + "/" + run.actorId(life),
        run.onStrand(event) ? " continuation" : life == Run.NONE ? "" : " step " + run.step(event),
        run.kind(event).name().toLowerCase(Locale.ROOT),
        send == Run.NONE ? "" : " " + typeOf(send).simpleName() + all(send),
        run.nodeName(event),
        (run.time(event) - run.startMicros) / 1e6);
  }
}
