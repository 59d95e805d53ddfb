/** Turns records into the events, links and summary that a report shows. */
package io.causeline.engine.chain;
