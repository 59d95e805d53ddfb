package io.causeline.recorder;

/** All that an application thread needs in order to record, changed by one volatile write. */
record Recording(Registration registration, Catalog catalog) {}
