/**
 * Finds the classes and fields that rules name, and reads those from messages. A {@code FieldPath}
 * fetches a value, and {@code Contents} takes it out of options and other wrappers.
 *
 * <p>Only the fields that a rule names are read. A value that cannot be read is recorded as
 * unreadable, and never as null or zero, since that could give a false report. {@code LazyVals},
 * {@code ProtobufFields} and {@code Namesakes} are there for that reason.
 */
package io.causeline.recorder.fields;
