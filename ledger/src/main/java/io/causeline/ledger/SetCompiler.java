package io.causeline.ledger;

import java.util.Map;

/** Makes one edit of several sets' new texts. The ledger itself does not know the language. */
public interface SetCompiler {
  /**
   * Compiles them with the installed ones.
   *
   * @param texts by set; an empty one removes its set
   * @throws RefusedException if they cannot be installed beside the view's other sets
   */
  SetEdit compile(Map<String, String> texts, View view);
}
