package com.sowatch.core;

/**
 * What a leader can expect to hear.
 *
 * @param senderCount the members that have sent datagrams in the last 15 to 30 s; neither dormant
 *     peers nor the records of departed sources
 */
public record ShardContact(int senderCount, ServerContact servers) {
  public static final ShardContact UNKNOWN = new ShardContact(0, ServerContact.UNKNOWN);
}
