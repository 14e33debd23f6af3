package com.sowatch.tracker.shard;

import static com.sowatch.protocol.wire.AesGcm.NONCE_BYTES;
import static com.sowatch.protocol.wire.AesGcm.TAG_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.auth.SessionKey;
import com.sowatch.protocol.wire.AesGcm;
import java.util.Random;
import org.junit.jupiter.api.Test;

class NettleAesGcmTest {
  private final AesGcm nettle = new NettleAesGcm();
  private final AesGcm jdk = AesGcm.createPortable();
  private final Random random = new Random(1);

  @Test
  void sealsAsTheJdkDoesAndRejectsAnyChangedBit() {
    for (int length = 0; length <= 1_400; length++) {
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
