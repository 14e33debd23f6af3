package com.sowatch.cli.tracker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sowatch.client.HttpAccountClient;
import com.sowatch.client.TitleWithdrawnException;
import com.sowatch.protocol.auth.AccessPass;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.content.TitleDescriptor;
import com.sowatch.server.ContentServer;
import com.sowatch.server.account.AccountService;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A descriptor that comes with the credential. */
@Timeout(180)
class FirstDescriptorTest {
  @Test
  void descriptorNeedsNoSecondRequestIfTheServiceIncludesIt(@TempDir Path directory)
      throws Exception {
    try (var single = new SingleTracker(directory, false)) {
      single.runner.runCommand(
          "publish",
          Files.writeString(directory.resolve("film"), "content"),
          "--content-directory=" + directory.resolve("content"));
      var roles = new SingleTrackerRoles(single);
      try (ContentServer _ = roles.startServer()) {
        assertThatThrownBy(() -> joinAndStop(roles.startAccountService("")))
            .isInstanceOf(IOException.class);
        joinAndStop(roles.startAccountService("includes_descriptors: true"));

        try (AccountService service = roles.startAccountService("includes_descriptors: true")) {
          loadTitle(service);
          single.runner.runCommand("policy", "withdraw-title", "film");
          var account = new HttpAccountClient(service.getUri()).setFirstTitle("film");
          Credential credential = account.fetchCredential(null).credential();

          assertThatThrownBy(() -> account.fetchDescriptor("film", credential))
              .isInstanceOf(TitleWithdrawnException.class);
        }
      }
    }
  }

  /** The service is gone before the descriptor is asked for. */
  private static void joinAndStop(AccountService service) throws IOException {
    var account = new HttpAccountClient(service.getUri()).setFirstTitle("film");
    Credential credential;
    try (service) {
      loadTitle(service);
      credential = account.fetchCredential(null).credential();
    }
    TitleDescriptor descriptor = account.fetchDescriptor("film", credential);
    assertThat(AccessPass.parse(descriptor.accessPass()).viewerId())
        .isEqualTo(credential.token().peerId());
  }

  private static void loadTitle(AccountService service) throws IOException {
    var account = new HttpAccountClient(service.getUri());
    account.fetchDescriptor("film", account.fetchCredential(null).credential());
  }
}
