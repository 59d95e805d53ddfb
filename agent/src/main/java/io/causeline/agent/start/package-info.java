/** The list of all hooks, and the checks that are made as an actor system starts. */
package io.causeline.agent.start;
