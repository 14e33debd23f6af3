package com.sowatch.cli.tracker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.TitleRegistration;
import com.sowatch.client.HttpAccountClient;
import com.sowatch.client.TitleWithdrawnException;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.source.runtime.CloseStack;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(180)
class UnicodeNameTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final CloseStack resources = new CloseStack();
  @TempDir private Path directory;
  private SingleTracker single;

  @BeforeEach
  void startTracker() throws Exception {
    single = resources.push(new SingleTracker(directory, false));
  }

  @AfterEach
  void closeResources() {
    resources.close();
  }

  @ParameterizedTest
  @CsvSource({"Cre\u0300me, Cr\u00e8me", "Cr\u00e8me, Cre\u0300me"})
  void equivalentNameWorksOnEveryInterface(String stored, String typed) throws Exception {
    var roles = new SingleTrackerRoles(single);
    resources.push(roles.startServer());
    resources.push(
        roles.startServer(
            2,
            "health_address: 127.0.0.1:0\ncopied_titles: ['%s*']".formatted(typed),
            Map.of("SOWATCH_SERVER_CONTENT_DIRECTORY", directory.resolve("copies").toString())));
    var account = new HttpAccountClient(resources.push(roles.startAccountService("")).getUri());
    Credential viewer = account.fetchCredential(null).credential();
    publishText(stored, "first");
    publishText(typed, "first");
    CatalogueEntry entry = single.client.getTitle(typed);

    assertThat(entry.name()).isEqualTo(stored);
    assertThat(single.client.registerTitle(TitleRegistration.fromEntry(entry).withName(typed)))
        .isEqualTo(entry);
    assertThat(single.client.listTitles()).containsExactly(entry);
    assertThat(single.client.locateTitle(typed, 0, InetAddress.getLoopbackAddress()).entry())
        .isEqualTo(entry);
    await().atMost(TIMEOUT).until(() -> Files.exists(directory.resolve("copies/0.title")));
    assertThat(account.fetchDescriptor(typed, viewer).name()).isEqualTo(stored);

    publishText(typed, "second", "--replace");
    assertThat(single.client.listTitles()).extracting(CatalogueEntry::name).containsExactly(stored);
    single.runner.runCommand("policy", "withdraw-title", typed);
    assertThat(single.runner.runCommand("title", "list", "--withdrawn")).contains(stored);
    single.stopTracker();
    assertThatThrownBy(() -> account.fetchDescriptor(typed, viewer))
        .isInstanceOf(TitleWithdrawnException.class);

    single.startTracker();
    single.waitUntilReady();
    assertThat(single.runner.runCommand("title", "delete", typed)).contains(stored);
    assertThat(single.client.listTitles()).isEmpty();
  }

  @Test
  void libraryWithEquivalentNamesIsRefused() throws IOException {
    Path library = Files.createDirectory(directory.resolve("library"));
    Files.writeString(library.resolve("Cre\u0300me"), "first");
    Files.writeString(library.resolve("Cr\u00e8me"), "second");

    assertThat(
            single
                .runner
                .tryCommand(
                    "publish",
                    "--each",
                    library,
                    "--content-directory",
                    directory.resolve("content"))
                .errors())
        .contains("have the same name");
    assertThat(single.client.listTitles()).isEmpty();
  }

  private void publishText(String name, String text) throws IOException {
    publishText(name, text, "--json");
  }

  private void publishText(String name, String text, String option) throws IOException {
    Path file = Files.writeString(directory.resolve(name), text);
    single.runner.runCommand(
        "publish", file, option, "--content-directory", directory.resolve("content"));
  }
}
