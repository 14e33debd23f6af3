package com.sowatch.protocol.content;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class ManifestTest {
  /** The content "abcde" in pieces of 3 bytes; docs/pieces.md has the same vector. */
  private static final String ENCODING =
      "53574d46"
          + "00000001"
          + "0000000000000005"
          + "00000003"
          + "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad"
          + "959a45d44e6fcf58361ed004681556fe50129f2109e817dec098c00c9e5d2578";

  private static Manifest decodeHex(String hex) {
    return Manifest.decode(HexFormat.of().parseHex(hex));
  }

  private static ByteBuffer toBytes(String text) {
    return ByteBuffer.wrap(text.getBytes(UTF_8));
  }

  @Test
  void decodesTheStoredVector() {
    Manifest manifest = decodeHex(ENCODING);

    assertThat(manifest.getDigest())
        .isEqualTo("696992647e06f0baee1364442423cf1c2b6858e49c62771ce21cf23cbb30c1b7");
    assertThat(manifest.getPieceCount()).isEqualTo(2);
    assertThat(manifest.matchesPiece(0, toBytes("abc"))).isTrue();
    assertThat(manifest.matchesPiece(1, toBytes("de"))).isTrue();
    assertThat(manifest.matchesPiece(0, toBytes("abd"))).isFalse();
    assertThat(manifest.matchesPiece(1, toBytes("abc"))).isFalse();
  }

  @Test
  void refusesMalformedEncodings() {
    assertThatThrownBy(() -> decodeHex(ENCODING.replace("4600000001", "4600000002")))
        .hasMessageContaining("unsupported manifest version 2");
    assertThatThrownBy(() -> decodeHex(ENCODING + "00")).hasMessageContaining("manifest length");
    assertThatThrownBy(() -> decodeHex("53574d46")).hasMessageContaining("not a manifest");
    assertThatThrownBy(() -> decodeHex(ENCODING.replace("0000000000000005", "7fffffffffffffff")))
        .hasMessageContaining("byteCount");
  }
}
