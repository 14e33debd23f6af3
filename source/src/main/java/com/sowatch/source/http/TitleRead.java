package com.sowatch.source.http;

/** A disk task of a {@link PieceServer}. If it is discarded, its request times out. */
public record TitleRead(int titleId, Runnable action) implements Runnable {
  @Override
  public void run() {
    action.run();
  }
}
