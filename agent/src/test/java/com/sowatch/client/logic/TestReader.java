package com.sowatch.client.logic;

import static com.sowatch.client.logic.ClusterFixture.TITLE;

import com.sowatch.protocol.Title;
import java.util.function.IntUnaryOperator;

/** A player that reads one second of video at a time, and buffers a few seconds. */
final class TestReader {
  private static final int STEP_MS = 20;
  private static final int CHUNK_BYTES = 128 * 1_024;

  private final TestViewer viewer;
  private final Title title;
  private final TestCluster cluster;
  private final IntUnaryOperator bytesOfSecond;
  private final int bufferMs;
  private long position;
  private long secondEndPosition;
  private int second = -1;
  private long originMs = -1;
  private int awaitedPiece = -1;
  private boolean isStopped;
  long stallMs;

  TestReader(TestViewer viewer, long position, int bufferMs, IntUnaryOperator bytesOfSecond) {
    this(viewer, TITLE, position, bufferMs, bytesOfSecond);
  }

  TestReader(
      TestViewer viewer, Title title, long position, int bufferMs, IntUnaryOperator bytesOfSecond) {
    this.title = title;
    this.viewer = viewer;
    this.position = position;
    this.bufferMs = bufferMs;
    this.bytesOfSecond = bytesOfSecond;
    cluster = viewer.cluster;
    secondEndPosition = position;
    readBytes();
  }

  void stop() {
    isStopped = true;
  }

  int getSecond() {
    return second;
  }

  private void readBytes() {
    if (isStopped) {
      return;
    }
    while (position < secondEndPosition || advanceSecond()) {
      int piece = (int) (position / title.pieceBytes());
      if (!viewer.containsPiece(title.id(), piece)) {
        if (piece != awaitedPiece) {
          viewer.readAt(position);
          awaitedPiece = piece;
        }
        if (originMs >= 0 && cluster.nowMs > originMs + 1_000L * second) {
          originMs += STEP_MS;
          stallMs += STEP_MS;
        }
        break;
      }
      long pieceEndPosition = (piece + 1L) * title.pieceBytes();
      position = Math.min(position + CHUNK_BYTES, Math.min(secondEndPosition, pieceEndPosition));
      viewer.readAt(position - 1);
    }
    cluster.scheduleEvent(cluster.nowMs + STEP_MS, this::readBytes);
  }

  /** Returns false if the buffer is full. */
  private boolean advanceSecond() {
    if (second == 0 && originMs < 0) {
      originMs = cluster.nowMs;
    }
    if (second >= 0 && cluster.nowMs < originMs + 1_000L * (second + 1) - bufferMs) {
      return false;
    }
    secondEndPosition += bytesOfSecond.applyAsInt(++second);
    return true;
  }
}
