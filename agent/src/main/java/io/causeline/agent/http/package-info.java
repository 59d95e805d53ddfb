/**
 * The hooks on HTTP clients and servers, and what they keep. A connection serves many requests, and
 * must order none of them.
 */
package io.causeline.agent.http;
