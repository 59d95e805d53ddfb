package io.causeline.report.study;

import java.time.Instant;

/**
 * How far a study has come that is not yet finished.
 *
 * @param job names it in the next request
 * @param waiting whether it has paused for checking, or waits for another study
 */
public record Progress(String job, Instant from, Instant to, Instant reached, boolean waiting) {}
