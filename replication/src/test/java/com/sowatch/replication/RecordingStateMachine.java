package com.sowatch.replication;

import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Keeps the first four bytes of each entry, and checks the order of the leader callbacks. */
class RecordingStateMachine implements StateMachine {
  static final long NOT_LEADING = -1;

  private final List<Integer> values = new ArrayList<>();
  private long leaderTerm = NOT_LEADING;
  private long lastLeaderTerm;
  private int valueCountAtLeaderStart;
  private int restoreCount;

  static byte[] encodeValue(int value, int sizeBytes) {
    return ByteBuffer.allocate(sizeBytes).putInt(value).array();
  }

  synchronized List<Integer> getValues() {
    return List.copyOf(values);
  }

  synchronized long getLeaderTerm() {
    return leaderTerm;
  }

  synchronized int getValueCountAtLeaderStart() {
    return valueCountAtLeaderStart;
  }

  synchronized int getRestoreCount() {
    return restoreCount;
  }

  @Override
  public synchronized void applyEntry(ByteBuffer entry) {
    if (entry.hasRemaining()) {
      values.add(entry.getInt());
    }
  }

  @Override
  public Snapshot captureSnapshot() {
    List<Integer> captured = getValues();
    return output -> {
      var data = new DataOutputStream(output);
      for (int value : captured) {
        data.writeInt(value);
      }
    };
  }

  @Override
  public synchronized void restoreSnapshot(InputStream input) throws IOException {
    values.clear();
    restoreCount++;
    ByteBuffer content = ByteBuffer.wrap(input.readAllBytes());
    while (content.hasRemaining()) {
      values.add(content.getInt());
    }
  }

  @Override
  public synchronized void onLeaderStart(long term) {
    if (leaderTerm != NOT_LEADING || term <= lastLeaderTerm) {
      throw new IllegalStateException("start of term " + term + " after " + lastLeaderTerm);
    }
    leaderTerm = term;
    lastLeaderTerm = term;
    valueCountAtLeaderStart = values.size();
  }

  @Override
  public synchronized void onLeaderStop() {
    if (leaderTerm == NOT_LEADING) {
      throw new IllegalStateException("stop without a start");
    }
    leaderTerm = NOT_LEADING;
  }
}
