package com.sowatch.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sowatch.http.Access;
import com.sowatch.http.HttpCall;
import com.sowatch.http.HttpError;
import com.sowatch.http.HttpService;
import com.sowatch.protocol.Title;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A mock tracker's snapshot has three pages of one title. Any other poll has one page. */
class CatalogueDownloaderTest {
  private static final CataloguePosition HEAD = new CataloguePosition(7, "head");
  private static final int LAST_PAGE_INDEX = 2;

  private final Map<Integer, HttpError> failuresByPageIndex = new ConcurrentHashMap<>();
  private final List<Integer> sentPageIndexes = new CopyOnWriteArrayList<>();
  private volatile int stalePageIndex = -1;
  private HttpService tracker;
  private AdminClient client;
  private CatalogueDownloader downloader;

  @BeforeEach
  void startTracker() throws IOException {
    tracker =
        new HttpService(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null, _ -> null);
    tracker.addRoute("POST", "/v1/catalogue/polls", Access.PUBLIC, this::answerPoll);
    tracker.start();
    URI url = URI.create("http://127.0.0.1:" + tracker.getLocalAddress().getPort());
    client = new AdminClient(new AdminSettings(List.of(url), null), () -> "");
    downloader = new CatalogueDownloader(client, "server-1");
  }

  @AfterEach
  void stopTracker() {
    client.close();
    tracker.close();
  }

  @Test
  void downloadResumesAtTheFailedPage() throws IOException {
    failuresByPageIndex.put(1, HttpError.createOverloadError(CataloguePoll.NO_FREE_SLOT));
    failuresByPageIndex.put(2, new HttpError(503, "the control group is unavailable"));

    assertThatIOException()
        .isThrownBy(() -> fetchUpdate(null))
        .extracting(HttpError::findRetryDelay)
        .isEqualTo(Duration.ofSeconds(2));
    assertThat(downloader.isWaitingForSlot()).isTrue();
    assertThatIOException().isThrownBy(() -> fetchUpdate(null));
    assertThat(downloader.isWaitingForSlot()).isFalse();

    assertThat(fetchUpdate(null).records()).hasSize(3);
    assertThat(sentPageIndexes).containsExactly(0, 1, 2);
  }

  @Test
  void downloadOfALostHistoryStartsAgain() throws IOException {
    failuresByPageIndex.put(2, HttpError.createOverloadError(CataloguePoll.UNKNOWN_POSITION));
    assertThatIOException().isThrownBy(() -> fetchUpdate(null));

    assertThat(fetchUpdate(null).records()).hasSize(3);
    assertThat(sentPageIndexes).containsExactly(0, 1, 0, 1, 2);
  }

  @Test
  void onlyANewPositionEndsAnotherDownload() throws IOException {
    failuresByPageIndex.put(1, HttpError.createOverloadError(CataloguePoll.NO_FREE_SLOT));
    assertThatIOException().isThrownBy(() -> fetchUpdate(null));
    fetchUpdate(HEAD);
    failuresByPageIndex.put(2, HttpError.createOverloadError(CataloguePoll.NO_FREE_SLOT));
    assertThatIOException().isThrownBy(() -> fetchUpdate(null));
    assertThat(sentPageIndexes).containsExactly(0, 1);

    fetchUpdate(new CataloguePosition(6, "earlier"));
    fetchUpdate(null);

    assertThat(sentPageIndexes).containsExactly(0, 1, 0, 1, 2);
  }

  @Test
  void electionDuringADownloadDoesNotMakeItStale() throws IOException {
    for (int pageIndex = 0; pageIndex <= LAST_PAGE_INDEX; pageIndex++) {
      stalePageIndex = pageIndex;
      assertThat(fetchUpdate(null).isCurrent()).isEqualTo(pageIndex == 1);
    }
  }

  private CatalogueUpdate fetchUpdate(@Nullable CataloguePosition position) throws IOException {
    return downloader.fetchUpdate(position, FollowerState.fromPosition(position));
  }

  private void answerPoll(HttpCall call) throws IOException {
    CataloguePoll poll = call.readJson(CataloguePoll.class);
    int pageIndex = poll.cursor() == null ? 0 : poll.cursor().titleId() + 1;
    HttpError failure = failuresByPageIndex.remove(pageIndex);
    if (failure != null) {
      throw failure;
    }
    boolean isSnapshot = poll.position() == null;
    if (isSnapshot) {
      sentPageIndexes.add(pageIndex);
    }
    var entry = new CatalogueEntry("film", new Title(pageIndex, 5, 5, 1_000), "0".repeat(64));
    call.sendJson(
        new CatalogueUpdate(
            List.of(new SignedTitleRecord(TitleRecord.fromEntry(entry), "", List.of())),
            HEAD,
            isSnapshot,
            pageIndex != stalePageIndex,
            false,
            "",
            Set.of(),
            1,
            true,
            "",
            "",
            new ReachedVersions(0, 0, ""),
            isSnapshot && pageIndex < LAST_PAGE_INDEX
                ? new CataloguePoll.Cursor(HEAD, 1, pageIndex)
                : null));
  }
}
