package io.causeline.recorder;

/** The stage of a stream behind which an element's causes are unknown. It is an aside's message. */
public record Unfollowed(String stage) {}
