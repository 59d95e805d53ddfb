/**
 * Works out what the rules need of each event, and reads it from the message.
 *
 * <p>An {@code AppliedPlan} is one version of the monitors' plan. It has a {@code RoleReader} for
 * each role of actor, and that has a {@code Reading} for each kind of event and class of message. A
 * reading's {@code FieldPath}s fetch the values, and {@code Contents} takes them out of options and
 * other wrappers. Each is made on the application's thread that first needs it, and then cached. A
 * new plan starts with empty caches.
 *
 * <p>Only the fields that a rule names are read. A value that cannot be read is recorded as
 * unreadable, and never as null or zero, since that could give a false report. {@code LazyVals},
 * {@code ProtobufFields} and {@code Namesakes} are there for that reason.
 */
package io.causeline.recorder.fields;
