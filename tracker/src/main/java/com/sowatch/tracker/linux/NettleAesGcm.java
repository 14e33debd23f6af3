package com.sowatch.tracker.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.sowatch.protocol.auth.SessionKey;
import com.sowatch.protocol.wire.AesGcm;
import com.sowatch.protocol.wire.Datagrams;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cipher of the system's Nettle. With a new key for each exchange, it takes less than half of
 * the JDK's time, and allocates nothing. Not thread-safe. See journal/datagram-cipher.md.
 */
@SuppressWarnings("restricted")
public final class NettleAesGcm implements AesGcm {
  private static final Logger LOGGER = LoggerFactory.getLogger(NettleAesGcm.class);

  /** The name fixes the ABI. */
  private static final String LIBRARY = "libnettle.so.8";

  /** Before 3.8, each key needs a table of 4 KB, which makes Nettle slower than the JDK. */
  private static final int MIN_MINOR_VERSION = 8;

  // The memory holds a struct gcm_aes128_ctx, the key, the computed tag and a datagram.
  private static final int CONTEXT_BYTES = 4_336;
  private static final int KEY_OFFSET = CONTEXT_BYTES;
  private static final int TAG_OFFSET = KEY_OFFSET + 2 * Long.BYTES;
  private static final int DATAGRAM_OFFSET = TAG_OFFSET + TAG_BYTES;

  private static final boolean IS_AVAILABLE = detectLibrary();

  /** Each function takes the context and three more arguments, and ignores those it lacks. */
  private static final class Functions {
    static final SymbolLookup SYMBOLS = SymbolLookup.libraryLookup(LIBRARY, Arena.global());
    static final MethodHandle SET_KEY = findFunction("set_key");
    static final MethodHandle SET_IV = findFunction("set_iv");
    static final MethodHandle UPDATE = findFunction("update");
    static final MethodHandle ENCRYPT = findFunction("encrypt");
    static final MethodHandle DECRYPT = findFunction("decrypt");
    static final MethodHandle DIGEST = findFunction("digest");

    /**
     * The functions are short and never call back, so they need no change of the thread's state.
     */
    private static MethodHandle findFunction(String name) {
      return Linker.nativeLinker()
          .downcallHandle(
              SYMBOLS.findOrThrow("nettle_gcm_aes128_" + name),
              FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
              Linker.Option.critical(false));
    }
  }

  private final ByteBuffer memory =
      Libc.allocate(DATAGRAM_OFFSET + Datagrams.MAX_BYTES).order(ByteOrder.BIG_ENDIAN);
  private final long address = Libc.getAddress(memory);
  private boolean hasKey;

  private NettleAesGcm() {}

  /** Returns Nettle's cipher, or the JDK's if the system lacks Nettle 3.8 or later. */
  public static AesGcm createFastestCipher() {
    return IS_AVAILABLE ? new NettleAesGcm() : AesGcm.createPortable();
  }

  @Override
  public void encrypt(
      SessionKey key, byte[] datagram, int headerLength, byte[] plaintext, int length) {
    int textOffset = getTextOffset(headerLength, length);
    memory.put(DATAGRAM_OFFSET, datagram, 0, headerLength + NONCE_BYTES);
    memory.put(textOffset, plaintext, 0, length);
    long text = address + textOffset;
    try {
      startMessage(key, headerLength);
      Functions.ENCRYPT.invokeExact(address, (long) length, text, text);
      Functions.DIGEST.invokeExact(address, (long) TAG_BYTES, text + length, 0L);
    } catch (Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException(LIBRARY + " failed to encrypt", e);
    }
    memory.get(textOffset, datagram, headerLength + NONCE_BYTES, length + TAG_BYTES);
  }

  @Override
  public boolean decrypt(
      SessionKey key, byte[] datagram, int headerLength, byte[] plaintext, int length) {
    int textOffset = getTextOffset(headerLength, length);
    memory.put(DATAGRAM_OFFSET, datagram, 0, headerLength + NONCE_BYTES + length + TAG_BYTES);
    long text = address + textOffset;
    try {
      startMessage(key, headerLength);
      Functions.DECRYPT.invokeExact(address, (long) length, text, text);
      Functions.DIGEST.invokeExact(address, (long) TAG_BYTES, address + TAG_OFFSET, 0L);
    } catch (Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException(LIBRARY + " failed to decrypt", e);
    }
    if (!hasValue(
        TAG_OFFSET,
        memory.getLong(textOffset + length),
        memory.getLong(textOffset + length + Long.BYTES))) {
      return false;
    }
    memory.get(textOffset, plaintext, 0, length);
    return true;
  }

  /** Also checks that the native code stays inside the memory. */
  private static int getTextOffset(int headerLength, int length) {
    Objects.checkFromIndexSize(headerLength, length, Datagrams.MAX_BYTES - NONCE_BYTES - TAG_BYTES);
    return DATAGRAM_OFFSET + headerLength + NONCE_BYTES;
  }

  private void startMessage(SessionKey key, int headerLength) throws Throwable {
    // A reply shares the key schedule of its request.
    if (!hasKey || !hasValue(KEY_OFFSET, key.datagramHigh(), key.datagramLow())) {
      memory.putLong(KEY_OFFSET, key.datagramHigh());
      memory.putLong(KEY_OFFSET + Long.BYTES, key.datagramLow());
      Functions.SET_KEY.invokeExact(address, address + KEY_OFFSET, 0L, 0L);
      hasKey = true;
    }
    long header = address + DATAGRAM_OFFSET;
    Functions.SET_IV.invokeExact(address, (long) NONCE_BYTES, header + headerLength, 0L);
    Functions.UPDATE.invokeExact(address, (long) headerLength, header, 0L);
  }

  /** Compares 128 bits in constant time. */
  private boolean hasValue(int offset, long high, long low) {
    return ((memory.getLong(offset) ^ high) | (memory.getLong(offset + Long.BYTES) ^ low)) == 0;
  }

  private static boolean detectLibrary() {
    int minorVersion;
    try {
      SymbolLookup symbols = SymbolLookup.libraryLookup(LIBRARY, Arena.global());
      minorVersion =
          (int)
              Linker.nativeLinker()
                  .downcallHandle(
                      symbols.findOrThrow("nettle_version_minor"), FunctionDescriptor.of(JAVA_INT))
                  .invokeExact();
    } catch (Error e) {
      throw e;
    } catch (Throwable _) {
      minorVersion = 0;
    }
    if (minorVersion < MIN_MINOR_VERSION) {
      LOGGER.info(
          "Using the JDK's slower cipher, because the system lacks {} 3.8 or later", LIBRARY);
    }
    return minorVersion >= MIN_MINOR_VERSION;
  }
}
