package com.sowatch.cli.tracker;

import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.common.io.Closer;
import com.sowatch.client.AccountClient;
import com.sowatch.client.HttpAccountClient;
import com.sowatch.client.Viewer;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.content.CredentialGrant;
import com.sowatch.protocol.content.TitleDescriptor;
import com.sowatch.server.ContentServer;
import com.sowatch.server.account.AccountService;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Timeout(180)
@Execution(ExecutionMode.CONCURRENT)
class StaleDescriptorTest {
  @Test
  void titleOpensIfOnlyTheFirstDescriptorLacksALiveServer(@TempDir Path directory)
      throws Exception {
    try (var single = new SingleTracker(directory, false);
        var resources = Closer.create()) {
      single.runner.runCommand(
          "publish",
          Files.writeString(directory.resolve("film"), "content"),
          "--content-directory=" + directory.resolve("content"));
      var roles = new SingleTrackerRoles(single);
      ContentServer server = roles.startServer();
      resources.register(server::close);
      AccountService service = roles.startAccountService("");
      resources.register(service::close);
      var account = new HttpAccountClient(service.getUri());
      var isServerReplaced = new AtomicBoolean();
      var racingAccount =
          new AccountClient() {
            @Override
            public CredentialGrant fetchCredential(Credential previous) throws IOException {
              return account.fetchCredential(previous);
            }

            @Override
            public TitleDescriptor fetchDescriptor(String name, Credential credential)
                throws IOException {
              TitleDescriptor descriptor = account.fetchDescriptor(name, credential);
              if (!isServerReplaced.getAndSet(true)) {
                resources.register(
                    roles.startServer(2, "health_address: 127.0.0.1:0", Map.of())::close);
                server.close();
              }
              return descriptor;
            }
          };

      try (var viewer =
          Viewer.createBuilder(racingAccount, single.directory.resolve("viewer")).start()) {
        assertThatCode(() -> viewer.openTitle("film").close()).doesNotThrowAnyException();
      }
    }
  }
}
