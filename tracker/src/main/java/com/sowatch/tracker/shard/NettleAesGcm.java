package com.sowatch.tracker.shard;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.sowatch.protocol.auth.SessionKey;
import com.sowatch.protocol.wire.AesGcm;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.security.MessageDigest;

/**
 * The cipher of the system's Nettle 3. With a new key for each exchange, it takes a third of the
 * JDK's time, and allocates nothing. See journal/serving-thread.md.
 */
@SuppressWarnings("restricted")
final class NettleAesGcm implements AesGcm {
  private static final String LIBRARY = "libnettle.so.8";

  /** The size of {@code struct gcm_aes128_ctx}, which the library's version fixes. */
  private static final int CONTEXT_BYTES = 4_336;

  /** Loaded with the first cipher, so that a missing library is an ordinary error. */
  private static final class Functions {
    static final MethodHandle SET_KEY = findFunction("set_key", ADDRESS, ADDRESS);
    static final MethodHandle SET_IV = findFunction("set_iv", ADDRESS, JAVA_LONG, ADDRESS);
    static final MethodHandle UPDATE = findFunction("update", ADDRESS, JAVA_LONG, ADDRESS);
    static final MethodHandle ENCRYPT =
        findFunction("encrypt", ADDRESS, JAVA_LONG, ADDRESS, ADDRESS);
    static final MethodHandle DECRYPT =
        findFunction("decrypt", ADDRESS, JAVA_LONG, ADDRESS, ADDRESS);
    static final MethodHandle DIGEST = findFunction("digest", ADDRESS, JAVA_LONG, ADDRESS);
  }

  private final MemorySegment context = Arena.ofAuto().allocate(CONTEXT_BYTES, 64);
  private final ByteBuffer key = ByteBuffer.allocate(2 * Long.BYTES);
  private final byte[] expectedTag = new byte[TAG_BYTES];
  private final byte[] receivedTag = new byte[TAG_BYTES];
  private boolean hasKey;

  NettleAesGcm() {
    var _ = loadLibrary();
  }

  @Override
  public void encrypt(
      SessionKey sessionKey, byte[] datagram, int headerLength, byte[] plaintext, int length) {
    try {
      MemorySegment ciphertext = startMessage(sessionKey, datagram, headerLength, length);
      MemorySegment input = MemorySegment.ofArray(plaintext).asSlice(0, length);
      Functions.ENCRYPT.invokeExact(context, (long) length, ciphertext, input);
      Functions.DIGEST.invokeExact(context, (long) TAG_BYTES, ciphertext.asSlice(length));
    } catch (Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException(LIBRARY + " failed to encrypt", e);
    }
  }

  @Override
  public boolean decrypt(
      SessionKey sessionKey, byte[] datagram, int headerLength, byte[] plaintext, int length) {
    try {
      MemorySegment ciphertext = startMessage(sessionKey, datagram, headerLength, length);
      MemorySegment output = MemorySegment.ofArray(plaintext).asSlice(0, length);
      Functions.DECRYPT.invokeExact(context, (long) length, output, ciphertext);
      Functions.DIGEST.invokeExact(context, (long) TAG_BYTES, MemorySegment.ofArray(expectedTag));
    } catch (Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException(LIBRARY + " failed to decrypt", e);
    }
    System.arraycopy(datagram, headerLength + NONCE_BYTES + length, receivedTag, 0, TAG_BYTES);
    return MessageDigest.isEqual(expectedTag, receivedTag);
  }

  /** Returns the ciphertext and the tag, whose bounds it has checked. */
  private MemorySegment startMessage(
      SessionKey sessionKey, byte[] datagram, int headerLength, int length) throws Throwable {
    MemorySegment message = MemorySegment.ofArray(datagram);
    MemorySegment nonce = message.asSlice(headerLength, NONCE_BYTES);
    // A reply shares the key schedule of its request.
    long difference =
        (key.getLong(0) ^ sessionKey.datagramHigh())
            | (key.getLong(Long.BYTES) ^ sessionKey.datagramLow());
    if (!hasKey || difference != 0) {
      key.putLong(0, sessionKey.datagramHigh()).putLong(Long.BYTES, sessionKey.datagramLow());
      Functions.SET_KEY.invokeExact(context, MemorySegment.ofArray(key.array()));
      hasKey = true;
    }
    Functions.SET_IV.invokeExact(context, (long) NONCE_BYTES, nonce);
    Functions.UPDATE.invokeExact(context, (long) headerLength, message);
    return message.asSlice(headerLength + NONCE_BYTES, length + TAG_BYTES);
  }

  private static SymbolLookup loadLibrary() {
    try {
      return SymbolLookup.libraryLookup(LIBRARY, Arena.global());
    } catch (IllegalArgumentException e) {
      throw new IllegalStateException(
          "a tracker needs " + LIBRARY + "; install the package libnettle8 or nettle", e);
    }
  }

  /** The functions neither block nor call back, so they may read Java arrays in place. */
  private static MethodHandle findFunction(String name, MemoryLayout... arguments) {
    return Linker.nativeLinker()
        .downcallHandle(
            loadLibrary().findOrThrow("nettle_gcm_aes128_" + name),
            FunctionDescriptor.ofVoid(arguments),
            Linker.Option.critical(true));
  }
}
