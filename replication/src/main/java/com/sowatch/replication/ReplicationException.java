package com.sowatch.replication;

/** An operation on a group or a request to a node failed. The message is fit for an operator. */
public final class ReplicationException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public ReplicationException(String message) {
    super(message);
  }

  public ReplicationException(String message, Throwable cause) {
    super(message, cause);
  }
}
