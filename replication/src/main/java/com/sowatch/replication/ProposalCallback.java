package com.sowatch.replication;

/** Receives the outcome of a proposal. Implementations must not block. */
@FunctionalInterface
public interface ProposalCallback {
  /**
   * Called once for each proposal.
   *
   * @param committed true, on the apply thread and right after {@link StateMachine#applyEntry}, if
   *     the entry committed. False, on any thread (the proposing one included), if the leadership
   *     has ended; the entry may or may not commit under a later leader.
   */
  void onCompletion(boolean committed);
}
