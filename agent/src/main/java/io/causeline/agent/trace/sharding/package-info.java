/**
 * What a shard's extractor will take out of a message that sharding still holds back. The agent may
 * not run the application's code, so it follows the bytecode.
 */
@NullMarked
package io.causeline.agent.trace.sharding;

import org.jspecify.annotations.NullMarked;
