package com.sowatch.core;

/**
 * What a leader can expect to hear.
 *
 * @param senderCount the polling members that have sent datagrams in the last 15 to 30 s, and are
 *     neither dormant nor gone. Those that wait for hints count half, as far as they are due
 */
public record ShardContact(int senderCount, ServerContact servers) {
  public static final ShardContact UNKNOWN = new ShardContact(0, ServerContact.UNKNOWN);
}
