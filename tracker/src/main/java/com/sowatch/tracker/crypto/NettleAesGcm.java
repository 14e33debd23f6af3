package com.sowatch.tracker.crypto;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.sowatch.protocol.auth.SessionKey;
import com.sowatch.protocol.wire.AesGcm;
import com.sowatch.protocol.wire.Datagrams;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;

/**
 * {@link AesGcm} through Nettle 3, which allocates nothing. Pointers are passed as 64-bit integers,
 * because a {@link MemorySegment} argument would be an allocation.
 */
final class NettleAesGcm implements AesGcm {
  private static final MethodHandle SET_KEY = Nettle.bindProcedure("gcm_aes128_set_key", 2);
  private static final MethodHandle SET_NONCE = Nettle.bindProcedure("gcm_aes128_set_iv", 3);
  private static final MethodHandle ADD_HEADER = Nettle.bindProcedure("gcm_aes128_update", 3);
  private static final MethodHandle ENCRYPT = Nettle.bindProcedure("gcm_aes128_encrypt", 4);
  private static final MethodHandle DECRYPT = Nettle.bindProcedure("gcm_aes128_decrypt", 4);
  private static final MethodHandle WRITE_TAG = Nettle.bindProcedure("gcm_aes128_digest", 3);
  private static final MethodHandle COMPARE_BYTES =
      Nettle.bindFunction(
          "memeql_sec", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG));

  /** The size of {@code struct gcm_aes128_ctx}, which the library's ABI version fixes. */
  private static final int CONTEXT_BYTES = 4_336;

  private static final int KEY_OFFSET = CONTEXT_BYTES;
  private static final int TAG_OFFSET = KEY_OFFSET + 2 * Long.BYTES;
  private static final int DATAGRAM_OFFSET = TAG_OFFSET + TAG_BYTES;

  /** The context, the key, the expected tag, and the datagram, which is processed in place. */
  private final ByteBuffer memory =
      Arena.ofAuto().allocate(DATAGRAM_OFFSET + Datagrams.MAX_BYTES, 64).asByteBuffer();

  private final long address = MemorySegment.ofBuffer(memory).address();

  @Override
  public void encrypt(
      SessionKey key, byte[] datagram, int headerLength, byte[] plaintext, int length) {
    int textIndex = headerLength + NONCE_BYTES;
    memory.put(DATAGRAM_OFFSET, datagram, 0, textIndex);
    memory.put(DATAGRAM_OFFSET + textIndex, plaintext, 0, length);
    long text = address + DATAGRAM_OFFSET + textIndex;
    try {
      startMessage(key, headerLength);
      ENCRYPT.invokeExact(address, (long) length, text, text);
      WRITE_TAG.invokeExact(address, (long) TAG_BYTES, address + TAG_OFFSET);
    } catch (Throwable e) {
      throw new IllegalStateException("Nettle failed to encrypt", e);
    }
    memory.get(DATAGRAM_OFFSET + textIndex, datagram, textIndex, length);
    memory.get(TAG_OFFSET, datagram, textIndex + length, TAG_BYTES);
  }

  @Override
  public boolean decrypt(
      SessionKey key, byte[] datagram, int headerLength, byte[] plaintext, int length) {
    int textIndex = headerLength + NONCE_BYTES;
    memory.put(DATAGRAM_OFFSET, datagram, 0, textIndex + length + TAG_BYTES);
    long text = address + DATAGRAM_OFFSET + textIndex;
    try {
      startMessage(key, headerLength);
      DECRYPT.invokeExact(address, (long) length, text, text);
      WRITE_TAG.invokeExact(address, (long) TAG_BYTES, address + TAG_OFFSET);
      if ((int) COMPARE_BYTES.invokeExact(address + TAG_OFFSET, text + length, (long) TAG_BYTES)
          == 0) {
        return false;
      }
    } catch (Throwable e) {
      throw new IllegalStateException("Nettle failed to decrypt", e);
    }
    memory.get(DATAGRAM_OFFSET + textIndex, plaintext, 0, length);
    return true;
  }

  private void startMessage(SessionKey key, int headerLength) throws Throwable {
    memory.putLong(KEY_OFFSET, key.datagramHigh());
    memory.putLong(KEY_OFFSET + Long.BYTES, key.datagramLow());
    SET_KEY.invokeExact(address, address + KEY_OFFSET);
    SET_NONCE.invokeExact(address, (long) NONCE_BYTES, address + DATAGRAM_OFFSET + headerLength);
    ADD_HEADER.invokeExact(address, (long) headerLength, address + DATAGRAM_OFFSET);
  }
}
