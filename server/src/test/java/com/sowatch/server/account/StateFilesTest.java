package com.sowatch.server.account;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Endpoint;
import java.net.InetAddress;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StateFilesTest {
  private static final Endpoint ADDRESS =
      Endpoint.fromAddress(InetAddress.ofLiteral("127.0.0.1"), 7420);

  @Test
  void onlyAWritableDirectoryGetsNewFiles(@TempDir Path directory) {
    assertThat(new StateFiles(directory, ADDRESS).findPath("catalogue"))
        .isEqualTo(directory.resolve(".catalogue-127.0.0.1-7420.gz"));
    assertThat(new StateFiles(directory.resolve("missing"), ADDRESS).findPath("catalogue"))
        .isNull();
  }
}
