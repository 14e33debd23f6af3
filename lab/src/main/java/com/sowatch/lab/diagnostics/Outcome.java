package com.sowatch.lab.diagnostics;

import com.sowatch.protocol.FailureKind;
import org.jspecify.annotations.Nullable;

/** What really became of a transfer. The viewer's logic learns only of its failure, if any. */
public enum Outcome {
  /** No answer yet. */
  CONNECTING(null),
  /** The source sends the published bytes. */
  SOUND(null),
  CORRUPT(null),
  /** The source has left or failed, and says nothing. */
  DEPARTED(null),
  /** The source accepts no connection, or is behind a partition. */
  UNREACHABLE(null),
  /** The source preempted the upload, or left with notice. */
  RESET(FailureKind.UNREACHABLE),
  BUSY(FailureKind.REFUSED),
  OVERLOADED(FailureKind.REFUSED),
  INVALID_TICKET(FailureKind.REFUSED),
  NOT_HELD(FailureKind.REFUSED);

  private final @Nullable FailureKind failure;

  Outcome(@Nullable FailureKind failure) {
    this.failure = failure;
  }

  /** Returns the failure that the viewer notices at once, if any. */
  public @Nullable FailureKind getFailure() {
    return failure;
  }

  /** Returns whether the transfer holds, or is about to ask for, a slot of the source. */
  public boolean isRunningAtSource() {
    return this == CONNECTING || this == SOUND || this == CORRUPT;
  }
}
