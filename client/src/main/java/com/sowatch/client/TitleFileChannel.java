package com.sowatch.client;

import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.content.FileIndex;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.NonWritableChannelException;
import java.nio.channels.SeekableByteChannel;

/** A read-only view of one file: its head from the manifest, then its tail from the pieces. */
final class TitleFileChannel implements SeekableByteChannel {
  private final FileIndex.Entry file;
  private final ByteBuffer head;
  private final SeekableByteChannel titleChannel;
  private long position;

  TitleFileChannel(FileIndex.Entry file, SeekableByteChannel titleChannel) {
    this.file = file;
    head = file.head();
    this.titleChannel = titleChannel;
  }

  @Override
  public synchronized int read(ByteBuffer destination) throws IOException {
    seekTitleChannel(position);
    if (position >= file.getLength()) {
      return -1;
    }
    boolean isInHead = position < head.limit();
    long end = isInHead ? head.limit() : file.getLength();
    int length = (int) Math.min(destination.remaining(), end - position);
    if (isInHead) {
      destination.put(head.slice((int) position, length));
    } else {
      length = titleChannel.read(destination.slice(destination.position(), length));
      if (length < 0) {
        throw new EOFException("the file index points past the end of the title");
      }
      destination.position(destination.position() + length);
    }
    position += length;
    return length;
  }

  @Override
  public synchronized long position() throws IOException {
    checkOpen();
    return position;
  }

  @Override
  public synchronized SeekableByteChannel position(long newPosition) throws IOException {
    Arguments.checkRange("position", newPosition, 0, Long.MAX_VALUE);
    seekTitleChannel(newPosition);
    position = newPosition;
    return this;
  }

  @Override
  public long size() throws IOException {
    checkOpen();
    return file.getLength();
  }

  @Override
  public int write(ByteBuffer source) {
    throw new NonWritableChannelException();
  }

  @Override
  public SeekableByteChannel truncate(long size) {
    throw new NonWritableChannelException();
  }

  @Override
  public boolean isOpen() {
    return titleChannel.isOpen();
  }

  @Override
  public void close() throws IOException {
    titleChannel.close();
  }

  /** Seeking checks the title's grant, which the head needs as much as the tail does. */
  private void seekTitleChannel(long filePosition) throws IOException {
    long tailPosition = Math.max(0, Math.min(filePosition - head.limit(), file.tailLength()));
    titleChannel.position(file.tailOffset() + tailPosition);
  }

  private void checkOpen() throws ClosedChannelException {
    if (!isOpen()) {
      throw new ClosedChannelException();
    }
  }
}
