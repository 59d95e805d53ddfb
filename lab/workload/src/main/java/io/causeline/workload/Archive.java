package io.causeline.workload;

/** Takes one message and stops, so that nothing happens after what it is told. */
final class Archive extends Actor {
  Archive(World world, long id) {
    super(world, id);
  }

  @Override
  public void receive(Message message, Context context) {
    context.stop();
  }
}
