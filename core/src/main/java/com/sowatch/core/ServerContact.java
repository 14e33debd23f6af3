package com.sowatch.core;

/**
 * Whether servers reach a shard's leader. Every live server sends every shard heartbeats, so this
 * tells an unreachable leader from an idle one, however few viewers it has.
 */
public enum ServerContact {
  /** A server has sent an exchange within its heartbeat's interval. */
  ACTIVE,
  /**
   * The shard knows servers, but none has sent an exchange for over two intervals, or a fresh echo.
   */
  SILENT,
  UNKNOWN
}
