package com.sowatch.server.publishing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.AdminSettings;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.RegistrationBatch;
import com.sowatch.admin.TitleRecord;
import com.sowatch.http.Access;
import com.sowatch.http.HttpCall;
import com.sowatch.http.HttpError;
import com.sowatch.http.HttpService;
import com.sowatch.server.content.StagedTitle;
import com.sowatch.server.content.TitleFileSource;
import com.sowatch.server.media.TitleSource;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Publishes a title again through a tracker whose copy lists it. */
class PublisherTest {
  private final AtomicInteger registrationCount = new AtomicInteger();
  @TempDir Path directory;
  private HttpService http;
  private AdminClient client;
  private volatile List<TitleRecord> records = List.of();
  private volatile boolean isCopyStale;
  private volatile CatalogueEntry rivalEntry;
  private volatile int firstId;
  private volatile int registrationStatus = 200;

  @BeforeEach
  void publishFirstTime() throws IOException {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    http = new HttpService(address, null, _ -> null);
    http.addRoute("GET", "/v1/catalogue/records", Access.PUBLIC, this::sendRecords);
    http.addRoute("POST", "/v1/catalogue/registrations", Access.PUBLIC, this::registerTitle);
    http.addRoute("GET", "/v1/revision", Access.PUBLIC, call -> call.sendJson(1));
    http.start();
    URI url = URI.create("http://127.0.0.1:" + http.getLocalAddress().getPort());
    client = new AdminClient(new AdminSettings(List.of(url), null), () -> "");
    Files.write(directory.resolve("film"), new byte[1_000]);
    records = List.of(TitleRecord.fromEntry(publishTitle()));
  }

  @AfterEach
  void stopTracker() {
    client.close();
    http.close();
  }

  @Test
  void titleFileIsPublishedWithItsOwnManifest() throws IOException {
    String digest = records.getFirst().entry().manifestDigest();
    records = List.of();
    firstId = 1;

    assertThat(publishTitleFile().manifestDigest()).isEqualTo(digest);
    assertThat(directory.resolve("content/1.title"))
        .hasSize(Files.size(directory.resolve("content/0.title")));
  }

  @Test
  void titleFileGivesTheBitrateOfItsMedia() throws Exception {
    Path video = directory.resolve("video.mkv");
    var ffmpeg =
        new ProcessBuilder(
            "ffmpeg",
            "-v",
            "error",
            "-f",
            "lavfi",
            "-i",
            "testsrc=d=5",
            "-c:v",
            "mpeg4",
            "" + video);
    assertThat(ffmpeg.redirectError(ProcessBuilder.Redirect.INHERIT).start().waitFor()).isZero();
    TitleSource source = TitleSource.readPath(video, 10_000);
    try (var staged = StagedTitle.stageTitle(source, directory, "")) {
      staged.commitUnsynced(1);
    }

    assertThat(
            TitleFileSource.readSource(directory.resolve("1.title"), OptionalInt.empty())
                .findBitsPerSecond())
        .hasValue(source.findBitsPerSecond().orElseThrow());
  }

  @Test
  void damagedTitleFileIsRefused() throws IOException {
    Path file = directory.resolve("content/0.title");
    byte[] bytes = Files.readAllBytes(file);
    records = List.of();

    for (int index : List.of(0, 50, bytes.length - 1)) {
      byte[] damaged = bytes.clone();
      damaged[index] ^= 1;
      Files.write(file, damaged);
      assertThatThrownBy(this::publishTitleFile).hasMessageContaining("is damaged");
    }
    Files.write(file, Arrays.copyOf(bytes, bytes.length - 1));
    assertThatThrownBy(this::publishTitleFile).hasMessageContaining("is damaged");
    assertThat(registrationCount).hasValue(1);
  }

  @Test
  void damagedDiscardedFileIsNotTakenForMedia() throws IOException {
    byte[] bytes = Files.readAllBytes(directory.resolve("content/0.title"));
    bytes[0] ^= 1;
    Path file = Files.write(directory.resolve("0.title.0123abcd.discarded"), bytes);
    var request = new PublishRequest(file, "film", OptionalInt.empty(), OptionalDouble.empty());

    assertThatThrownBy(() -> request.readSource(null)).hasMessageContaining("is damaged");
  }

  @Test
  void staleEntryDoesNotCountAsARegistration() throws IOException {
    isCopyStale = true;
    firstId = 1;
    for (int status : List.of(503, 403)) {
      registrationStatus = status;
      assertThatThrownBy(this::publishTitle).hasMessageContaining("the registration is refused");
    }
    registrationStatus = 200;

    assertThat(publishTitle().title().id()).isEqualTo(1);
  }

  @Test
  void registeredTitleIsRegisteredAgainIfTheCredentialAllowsIt() throws IOException {
    publishTitle();
    assertThat(registrationCount).hasValue(2);

    registrationStatus = 403;
    assertThat(publishTitle()).isEqualTo(records.getFirst().entry());
  }

  @Test
  void completeLibraryIsRegisteredAgainAndCopiedForANewId() throws IOException {
    Files.write(directory.resolve("series"), new byte[2_000]);
    records =
        publishLibrary().stream().map(result -> TitleRecord.fromEntry(result.entry())).toList();
    assertThat(publishLibrary()).noneMatch(Publisher.Result::isCopied);
    assertThat(registrationCount).hasValue(5);

    firstId = 10;

    assertThat(publishLibrary()).allMatch(Publisher.Result::isCopied);
    assertThat(directory.resolve("content/11.title")).exists();
  }

  @Test
  void libraryIsPublishedWithoutAUsableDigestCache() throws IOException {
    Files.write(directory.resolve("series"), new byte[2_000]);
    // Unlike a lack of permissions, this also stops root.
    Files.createDirectory(directory.resolve("content/.source-digests"));

    assertThat(publishLibrary()).hasSize(2);
    assertThat(directory.resolve("content/1.title")).exists();
  }

  @Test
  void nameThatIsTakenDuringARunLeavesNoOtherTitleWithoutItsFile() throws IOException {
    Files.write(directory.resolve("series"), new byte[2_000]);
    Files.write(directory.resolve("film"), new byte[3_000]);
    rivalEntry = records.getFirst().entry();
    records = List.of();

    assertThatThrownBy(this::publishLibrary).hasMessageContaining("other content");

    assertThat(directory.resolve("content/1.title")).exists();
  }

  @Test
  void foreignFileLeavesNoOtherTitleWithoutItsFile() throws IOException {
    Files.write(directory.resolve("series"), new byte[2_000]);
    Files.write(directory.resolve("film"), new byte[3_000]);
    records = List.of();

    assertThatThrownBy(this::publishLibrary).hasMessageContaining("0.title holds other content");

    assertThat(directory.resolve("content/1.title")).exists();
  }

  @Test
  void fileThatRootPublishesBelongsToTheDirectorysOwner() throws IOException {
    assumeTrue(
        Files.getAttribute(directory, "unix:uid").equals(0), "only root may change an owner");
    Files.setAttribute(directory.resolve("content"), "unix:uid", 1_234);

    publishTitle();

    assertThat(Files.getAttribute(directory.resolve("content/0.title"), "unix:uid"))
        .isEqualTo(1_234);
  }

  private List<Publisher.Result> publishLibrary() throws IOException {
    List<Publisher.Result> results = new ArrayList<>();
    new Publisher(client, directory.resolve("content"), null)
        .publishTitles(
            Stream.of("film", "series")
                .map(name ->
                    new PublishRequest(
                        directory.resolve(name),
                        name,
                        OptionalInt.of(16_384),
                        OptionalDouble.of(1e6)))
                .toList(),
            results::add);
    return results;
  }

  private CatalogueEntry publishTitleFile() throws IOException {
    Path content = directory.resolve("content");
    var request =
        new PublishRequest(
            content.resolve("0.title"), "film", OptionalInt.empty(), OptionalDouble.empty());
    List<Publisher.Result> results = new ArrayList<>();
    new Publisher(client, content, null).publishTitles(List.of(request), results::add);
    return results.getFirst().entry();
  }

  private CatalogueEntry publishTitle() throws IOException {
    return Publisher.publishFile(
        client, directory.resolve("film"), directory.resolve("content"), "film", 16_384, 1e6);
  }

  private void sendRecords(HttpCall call) throws IOException {
    if (isCopyStale && call.getQueryParameter("allow_stale") == null) {
      throw new HttpError(503, "the copy may be out of date");
    }
    call.sendJson(records);
  }

  private void registerTitle(HttpCall call) throws IOException {
    RegistrationBatch batch = call.readJson(RegistrationBatch.class);
    if (registrationStatus != 200) {
      throw new HttpError(registrationStatus, "the registration is refused");
    }
    registrationCount.addAndGet(batch.titles().size());
    call.sendJson(
        batch.titles().stream()
            .map(title -> title.createEntry(title.name().equals("film") ? firstId : firstId + 1))
            .map(entry -> rivalEntry != null && entry.name().equals("film") ? rivalEntry : entry)
            .toList());
  }
}
