package com.sowatch.protocol;

/** Why an exchange is sent. Under overload, earlier constants are shed first. */
public enum Purpose {
  /** Asks for the first list of a title. */
  JOIN,
  /** Asks for the stored holdings, and changes nothing. */
  AUDIT,
  /** Asks for a fresh list while the current one is still usable. */
  REFRESH,
  /** Asks for a list because a due piece has no usable source, as after a seek or a failure. */
  REPAIR,
  /** Reports liveness, holdings and usage. The reply may still amend the list. */
  HEARTBEAT;

  /** Returns whether the reply must carry a list or a refusal. */
  public boolean isListRequest() {
    return this == JOIN || this == REFRESH || this == REPAIR;
  }
}
