package com.sowatch.protocol.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** Assertions on rejected input. */
public final class Rejections {
  private Rejections() {}

  public static void assertRejected(RejectionCause expected, ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            RejectedException.class, e -> assertThat(e.getRejectionCause()).isEqualTo(expected));
  }
}
