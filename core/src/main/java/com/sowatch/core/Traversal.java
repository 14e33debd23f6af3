package com.sowatch.core;

/** How a shard treats peers behind NAT. See journal/reachability.md for what each mode costs. */
public enum Traversal {
  /** Assigns every pair that can connect, and arranges its rendezvous. */
  ON,
  /** Assigns only open peers, and sends no notice. For a network that forbids hole punching. */
  OFF,
  /** Arranges rendezvous, but ranks as if every pair could connect. Only for comparisons. */
  BLIND
}
