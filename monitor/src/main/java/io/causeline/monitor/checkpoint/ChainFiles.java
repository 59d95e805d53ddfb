package io.causeline.monitor.checkpoint;

import io.causeline.wire.Pages;
import java.io.IOException;

/** The disk under the chains, with one file for each partition. Any call may be slow or fail. */
public interface ChainFiles {

  /** Empty if there is no file. Other bytes may follow the chain. */
  Pages readAll(int partition) throws IOException;

  byte[] read(int partition, int offset, int length) throws IOException;

  /** Writes at the end of what is intact. A power loss may take it back. */
  void append(int partition, int offset, Pages bytes) throws IOException;

  /** Puts a new file in the old one's place. A power loss leaves one of them whole. */
  void replace(int partition, Pages bytes) throws IOException;

  void deleteChain(int partition) throws IOException;
}
