package com.sowatch.tracker.crypto;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThatCode;

import com.sowatch.protocol.auth.SessionKey;
import com.sowatch.protocol.wire.AesGcm;
import com.sowatch.protocol.wire.Datagrams;
import java.util.Random;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class NettleAesGcmTest {
  private static final int OVERHEAD_BYTES = AesGcm.NONCE_BYTES + AesGcm.TAG_BYTES;

  private final Random random = new Random(1);
  private final AesGcm nettle = new NettleAesGcm();

  @BeforeAll
  static void requireLibrary() {
    assumeThatCode(Nettle::checkLibrary).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @CsvSource({"10, 0", "10, 1", "18, 128", "34, 194", "10, 1362"})
  void matchesTheJdkAndRejectsEveryChangedByte(int headerLength, int length) {
    var key = new SessionKey(random.nextLong(), random.nextLong(), 0, 0);
    byte[] plaintext = new byte[length];
    byte[] datagram = new byte[Datagrams.MAX_BYTES];
    random.nextBytes(plaintext);
    random.nextBytes(datagram);
    byte[] expected = datagram.clone();
    AesGcm.createDefault().encrypt(key, expected, headerLength, plaintext, length);

    nettle.encrypt(key, datagram, headerLength, plaintext, length);

    assertThat(datagram).isEqualTo(expected);
    byte[] decrypted = new byte[length];
    for (int i = 0; i < headerLength + length + OVERHEAD_BYTES; i++) {
      datagram[i] ^= 1;
      assertThat(nettle.decrypt(key, datagram, headerLength, decrypted, length)).isFalse();
      datagram[i] ^= 1;
    }
    assertThat(nettle.decrypt(key, datagram, headerLength, decrypted, length)).isTrue();
    assertThat(decrypted).isEqualTo(plaintext);
  }
}
