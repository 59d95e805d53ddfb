/**
 * Turns one node's events into records, and gets them to the monitors. It knows no actor framework:
 * the agent's hooks and the simulator both call {@code Recorder}.
 *
 * <p>A record goes this way. {@code Recorder} keeps what a thread is doing in its {@code Context},
 * and what an actor has done in its {@code ActorState}. {@code RecordWriter} reads what the rules
 * need of an event from its {@code fields}, and writes that to the {@code ring}. The package {@code
 * shipper} drains the ring into batches, and sends them. {@code EventWriter} is a quicker way to
 * the same bytes, for a usual step and its sends.
 *
 * <p>An {@code AppliedPlan} is one version of the monitors' plan. It has a {@code RoleReader} for
 * each role of actor, and that has a {@code Reading} for each kind of event and class of message.
 * Each is made on the application's thread that first needs it, and a new plan starts with none.
 *
 * <p>Everything up to the ring runs on the application's threads. Shipping runs in another process,
 * the {@code Shipper}, which {@code ShipperKeeper} keeps alive. Tests and the simulator run it in
 * their own JVM.
 *
 * <p>On the path of a message nothing waits, and once its actor, thread and class are known,
 * nothing locks or allocates. Memory is fixed, so a full ring drops records. Whatever is dropped or
 * cannot be recorded is declared as a loss, and the monitors make a gap of it.
 */
package io.causeline.recorder;
