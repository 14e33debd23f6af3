package com.sowatch.source;

/** Numbers a client's holdings changes, across all its links. */
final class SequenceCounter {
  private long last;

  long takeNext() {
    return ++last;
  }
}
