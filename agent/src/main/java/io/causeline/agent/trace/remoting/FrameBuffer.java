package io.causeline.agent.trace.remoting;

import java.nio.ByteBuffer;

/** Artery's buffer for one frame. The weaver adds the interface to the method that it has. */
public interface FrameBuffer {
  ByteBuffer byteBuffer();
}
