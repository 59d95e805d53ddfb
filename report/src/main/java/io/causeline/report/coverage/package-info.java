/**
 * What each partition has judged, and what follows from that for the gaps. See
 * journal/decisions/coverage-is-the-fact.md.
 */
package io.causeline.report.coverage;
