package com.sowatch.alto.service;

import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads server-sent events with the data of each as a stream, since one event can hold a map of a
 * gigabyte. Only data that precedes its event's type is buffered.
 */
final class EventStreamReader {
  private static final int MAX_TEXT_LENGTH = 256;
  private static final int MAX_BUFFERED_MIB = 16;

  /** {@code data} ends with the event, and throws if the connection ends first. */
  record Event(String type, InputStream data) {}

  private final InputStream input;
  private final byte[] buffer = new byte[1 << 16];
  private final InputStream data = new DataStream();
  private int position;
  private int limit;
  private boolean isAfterCarriageReturn;
  private boolean isInData;
  private String eventType = "";

  EventStreamReader(InputStream input) {
    this.input = input;
  }

  /** Returns the next event, or null if the stream ends between events. */
  @Nullable Event readEvent() throws IOException {
    data.transferTo(OutputStream.nullOutputStream());
    eventType = "";
    while (fillBuffer()) {
      if (findDataLine()) {
        isInData = true;
        return eventType.isEmpty() ? bufferEvent() : new Event(eventType, data);
      }
      eventType = "";
    }
    return null;
  }

  private Event bufferEvent() throws IOException {
    byte[] bytes = data.readNBytes(MAX_BUFFERED_MIB << 20);
    if (eventType.isEmpty() && isInData) {
      throw new IOException(
          "an event has over " + MAX_BUFFERED_MIB + " MiB of data before its event field");
    }
    return new Event(eventType, new SequenceInputStream(new ByteArrayInputStream(bytes), data));
  }

  /** Reads up to the value of the next data line, or past the blank line that ends the event. */
  private boolean findDataLine() throws IOException {
    while (true) {
      String name = readText(true);
      boolean hasValue = peekByte() == ':';
      position += hasValue ? 1 : 0;
      if (name.equals("data")) {
        return true;
      }
      String value = readText(false);
      consumeLineEnd();
      if (name.equals("event")) {
        eventType = value.strip();
      } else if (name.isEmpty() && !hasValue) {
        return false;
      }
    }
  }

  private String readText(boolean stopsAtColon) throws IOException {
    StringBuilder text = new StringBuilder();
    for (byte next = peekByte();
        !isLineEnd(next) && !(stopsAtColon && next == ':');
        next = peekByte()) {
      // Field names and event types are ASCII, so this also skips a byte order mark.
      if (next > 0 && text.length() < MAX_TEXT_LENGTH) {
        text.append((char) next);
      }
      position++;
    }
    return text.toString();
  }

  private static boolean isLineEnd(byte value) {
    return value == '\n' || value == '\r';
  }

  /** The line feed of a CRLF is skipped by the next read, so that this never waits for input. */
  private void consumeLineEnd() {
    isAfterCarriageReturn = buffer[position++] == '\r';
  }

  private byte peekByte() throws IOException {
    if (!fillBuffer()) {
      throw new EOFException("the update stream ended inside an event");
    }
    return buffer[position];
  }

  private boolean fillBuffer() throws IOException {
    while (position == limit || isAfterCarriageReturn) {
      if (position < limit) {
        position += buffer[position] == '\n' ? 1 : 0;
        isAfterCarriageReturn = false;
      } else {
        int count = input.read(buffer);
        if (count < 0) {
          return false;
        }
        position = 0;
        limit = count;
      }
    }
    return true;
  }

  private final class DataStream extends InputStream {
    @Override
    public int read() throws IOException {
      byte[] bytes = new byte[1];
      return read(bytes, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
    }

    @Override
    public int read(byte[] bytes, int offset, int maxCount) throws IOException {
      if (maxCount == 0 || !isInData) {
        return maxCount == 0 ? 0 : -1;
      }
      if (isLineEnd(peekByte())) {
        consumeLineEnd();
        isInData = findDataLine();
        bytes[offset] = '\n';
        return 1;
      }
      int end = position;
      int maxEnd = position + Math.min(maxCount, limit - position);
      while (end < maxEnd && !isLineEnd(buffer[end])) {
        end++;
      }
      int count = end - position;
      System.arraycopy(buffer, position, bytes, offset, count);
      position = end;
      return count;
    }
  }
}
