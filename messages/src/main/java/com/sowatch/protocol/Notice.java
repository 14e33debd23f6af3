package com.sowatch.protocol;

/** What a shard sends to a client between two replies. It may be lost, and grants nothing. */
public sealed interface Notice extends TrackerMessage permits RendezvousNotice, Hint, Signal {}
