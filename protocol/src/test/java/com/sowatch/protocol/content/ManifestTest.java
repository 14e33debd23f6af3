package com.sowatch.protocol.content;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sowatch.protocol.Track;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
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
  void digestCoversTheFileIndex() {
    var index =
        new FileIndex(
            List.of(new Track(0, 1, 500), new Track(1, 2, 9_000)),
            List.of(
                new FileIndex.Entry("ü/a.m3u8", toBytes("#EXTM3U"), 0, 0),
                new FileIndex.Entry("1.ts", toBytes(""), 3, 2)));
    Manifest manifest = Manifest.fromHashes(5, 3, new byte[64], index);
    byte[] encoding = new byte[manifest.getEncoding().remaining()];
    manifest.getEncoding().get(encoding);

    assertThat(Manifest.decode(encoding).findFileIndex()).isEqualTo(index);
    assertThat(manifest.getTracks()).isEqualTo(index.tracks());
    assertThat(manifest.getDigest())
        .isEqualTo(HexFormat.of().formatHex(Manifest.hashBytes(ByteBuffer.wrap(encoding))));
    encoding[encoding.length - 1] ^= 1;
    assertThatThrownBy(() -> Manifest.decode(encoding)).hasMessageContaining("file index");
    assertThat(decodeHex(ENCODING).findFileIndex()).isNull();
  }

  @Test
  void refusesMalformedEncodings() {
    assertThatThrownBy(() -> decodeHex(ENCODING.replace("4600000001", "4600000003")))
        .hasMessageContaining("unsupported manifest version 3");
    assertThatThrownBy(() -> decodeHex(ENCODING + "00")).hasMessageContaining("manifest length");
    assertThatThrownBy(() -> decodeHex("53574d46")).hasMessageContaining("not a manifest");
    assertThatThrownBy(() -> decodeHex(ENCODING.replace("0000000000000005", "7fffffffffffffff")))
        .hasMessageContaining("byteCount");
  }
}
