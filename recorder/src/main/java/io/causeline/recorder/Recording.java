package io.causeline.recorder;

/** All that an application thread needs in order to record, changed by one volatile write. */
public record Recording(Registration registration, AppliedPlan appliedPlan) {}
