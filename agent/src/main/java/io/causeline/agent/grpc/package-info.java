/** The hooks on grpc-java, and what they keep. */
package io.causeline.agent.grpc;
