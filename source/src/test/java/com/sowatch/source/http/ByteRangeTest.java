package com.sowatch.source.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ByteRangeTest {
  @ParameterizedTest
  @CsvSource({
    ",200,0,100",
    "bytes=0-,206,0,100",
    "bytes=10-19,206,10,10",
    "Bytes=99-99999999999999999999999,206,99,1",
    "bytes=-30,206,70,30",
    "bytes=-300,206,0,100",
    "bytes=-0,416,0,0",
    "bytes=100-,416,0,0",
    "bytes=20-10,200,0,100",
    "bytes=-,200,0,100",
    "'bytes=0-1,5-6',200,0,100",
    "items=0-1,200,0,100"
  })
  void followsRfc9110(String header, int status, long offset, long length) {
    assertThat(ByteRange.parseHeader(header, 100))
        .isEqualTo(new ByteRange(status, offset, length, 100));
  }
}
