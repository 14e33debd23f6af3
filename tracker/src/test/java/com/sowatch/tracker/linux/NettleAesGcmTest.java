package com.sowatch.tracker.linux;

import static com.sowatch.protocol.wire.AesGcm.NONCE_BYTES;
import static com.sowatch.protocol.wire.AesGcm.TAG_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIndexOutOfBoundsException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sowatch.protocol.auth.SessionKey;
import com.sowatch.protocol.wire.AesGcm;
import com.sowatch.protocol.wire.Datagrams;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class NettleAesGcmTest {
  private final AesGcm nettle = NettleAesGcm.createFastestCipher();
  private final AesGcm jdk = AesGcm.createPortable();
  private final Random random = new Random(1);

  @BeforeEach
  void requireNettle() {
    assumeTrue(nettle instanceof NettleAesGcm, "the system lacks Nettle 3.8 or later");
  }

  @Test
  void refusesLengthsBeyondItsNativeMemory() {
    var key = new SessionKey(1, 2, 3, 4);
    byte[] bytes = new byte[2 * Datagrams.MAX_BYTES];

    for (int length : new int[] {-1, Datagrams.MAX_BYTES - NONCE_BYTES - TAG_BYTES}) {
      assertThatIndexOutOfBoundsException()
          .isThrownBy(() -> nettle.encrypt(key, bytes, 1, bytes, length));
      assertThatIndexOutOfBoundsException()
          .isThrownBy(() -> nettle.decrypt(key, bytes, 1, bytes, length));
    }
  }

  @Test
  void sealsAsTheJdkDoesAndRejectsAnyChangedBit() {
    for (int length = 0; length <= 1_332; length++) {
      // The first key is zero, and some others repeat or differ from their predecessor in one half.
      var key = new SessionKey(length / 4, length / 6, 0, 0);
      int headerLength = random.nextInt(40);
      byte[] plaintext = createBytes(length);
      byte[] datagram = createBytes(headerLength + NONCE_BYTES + length + TAG_BYTES);
      byte[] expected = datagram.clone();
      byte[] opened = new byte[length];

      nettle.encrypt(key, datagram, headerLength, plaintext, length);
      jdk.encrypt(key, expected, headerLength, plaintext, length);

      assertThat(datagram).isEqualTo(expected);
      assertThat(nettle.decrypt(key, datagram, headerLength, opened, length)).isTrue();
      assertThat(opened).isEqualTo(plaintext);
      datagram[random.nextInt(datagram.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      assertThat(nettle.decrypt(key, datagram, headerLength, opened, length)).isFalse();
    }
  }

  private byte[] createBytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }
}
