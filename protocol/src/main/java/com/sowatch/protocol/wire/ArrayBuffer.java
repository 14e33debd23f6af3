package com.sowatch.protocol.wire;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.agrona.AbstractMutableDirectBuffer;
import org.agrona.DirectBuffer;

/**
 * A buffer of fixed size for the generated codecs. Agrona's accessors need {@code --add-opens},
 * which an application that embeds the SDK must not; this class replaces those that the codecs
 * call. The module's tests run without that option, so they fail if the schema comes to need
 * another.
 */
final class ArrayBuffer extends AbstractMutableDirectBuffer {
  private final ByteBuffer bytes;

  ArrayBuffer(byte[] array) {
    byteArray = array;
    capacity = array.length;
    bytes = ByteBuffer.wrap(array);
  }

  /** Makes every access from {@code length} on throw {@link IndexOutOfBoundsException}. */
  ArrayBuffer setLength(int length) {
    bytes.limit(length);
    capacity = length;
    return this;
  }

  @Override
  public byte getByte(int index) {
    return bytes.get(index);
  }

  @Override
  public void putByte(int index, byte value) {
    bytes.put(index, value);
  }

  @Override
  public short getShort(int index, ByteOrder order) {
    return bytes.order(order).getShort(index);
  }

  @Override
  public void putShort(int index, short value, ByteOrder order) {
    bytes.order(order).putShort(index, value);
  }

  @Override
  public int getInt(int index, ByteOrder order) {
    return bytes.order(order).getInt(index);
  }

  @Override
  public void putInt(int index, int value, ByteOrder order) {
    bytes.order(order).putInt(index, value);
  }

  @Override
  public long getLong(int index, ByteOrder order) {
    return bytes.order(order).getLong(index);
  }

  @Override
  public void putLong(int index, long value, ByteOrder order) {
    bytes.order(order).putLong(index, value);
  }

  @Override
  public void getBytes(int index, byte[] destination, int offset, int length) {
    bytes.get(index, destination, offset, length);
  }

  @Override
  public void putBytes(int index, byte[] source, int offset, int length) {
    bytes.put(index, source, offset, length);
  }

  @Override
  protected void ensureCapacity(int index, int length) {
    boundsCheck0(index, length);
  }

  @Override
  public ByteBuffer byteBuffer() {
    return bytes;
  }

  @Override
  public boolean isExpandable() {
    return false;
  }

  @Override
  public int wrapAdjustment() {
    return 0;
  }

  @Override
  public void wrap(byte[] array) {
    throw new UnsupportedOperationException("the buffer's array is fixed");
  }

  @Override
  public void wrap(byte[] array, int offset, int length) {
    throw new UnsupportedOperationException("the buffer's array is fixed");
  }

  @Override
  public void wrap(ByteBuffer buffer) {
    throw new UnsupportedOperationException("the buffer's array is fixed");
  }

  @Override
  public void wrap(ByteBuffer buffer, int offset, int length) {
    throw new UnsupportedOperationException("the buffer's array is fixed");
  }

  @Override
  public void wrap(DirectBuffer buffer) {
    throw new UnsupportedOperationException("the buffer's array is fixed");
  }

  @Override
  public void wrap(DirectBuffer buffer, int offset, int length) {
    throw new UnsupportedOperationException("the buffer's array is fixed");
  }

  @Override
  public void wrap(long address, int length) {
    throw new UnsupportedOperationException("the buffer's array is fixed");
  }
}
