package com.sowatch.cli.tracker;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.admin.TitleRegistration;
import com.sowatch.launcher.PortBlock;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.Stamp;
import com.sowatch.protocol.Usage;
import com.sowatch.protocol.auth.AccessPass;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.wire.ExchangeJson;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class UsedTitleIdTest {
  private static final long VIEWER_ID = 1L << 40;
  private static final int LOST_TITLE_ID = 7;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyAnAuthenticPassReservesTheIdsOfALostHistory(boolean isAuthentic, @TempDir Path directory)
      throws Exception {
    int titleId = registerAfterPass(LOST_TITLE_ID, isAuthentic, directory);

    assertThat(titleId > LOST_TITLE_ID).isEqualTo(isAuthentic);
  }

  @ParameterizedTest
  @ValueSource(ints = {Limits.MAX_TITLE_ID / 2, Limits.MAX_TITLE_ID})
  void passCannotExhaustTheTitleIds(int passTitleId, @TempDir Path directory) throws Exception {
    assertThat(registerAfterPass(passTitleId, true, directory))
        .isLessThan(Limits.MAX_TITLE_ID * 3 / 5);
  }

  /** Returns the id of the first title, which is registered after an exchange with such a pass. */
  private static int registerAfterPass(int passTitleId, boolean isAuthentic, Path directory)
      throws Exception {
    try (var single = new SingleTracker(directory, false);
        var ports = PortBlock.reserve();
        var http = HttpClient.newHttpClient()) {
      single.stopTracker();
      single.startTracker(
          Map.of("SOWATCH_TRACKER_EXCHANGE_ADDRESS", ports.getAddress(0).toString()));
      single.waitUntilReady();
      KeyRing keyRing = KeyRing.parse(Files.readString(single.getKeyFile()));
      Instant expiry = Instant.now().plusSeconds(600);
      AccessPass pass =
          (isAuthentic ? keyRing : KeyRing.generate())
              .deriveAccessKeys()
              .createSigner()
              .signPass(VIEWER_ID, passTitleId, expiry.getEpochSecond());
      var exchange =
          new Exchange(0, 1, 1, Purpose.HEARTBEAT, Stamp.NONE, 1, null, null, Usage.NONE, 0);
      String url = ExchangeJson.resolveBaseUrl(URI.create("http://" + ports.getAddress(0)), pass);
      String credential = keyRing.issueCredential(Role.VIEWER, VIEWER_ID, expiry, null).toText();
      var request =
          HttpRequest.newBuilder(URI.create(url + ExchangeJson.PATH))
              .header("Authorization", "Bearer " + credential)
              .POST(BodyPublishers.ofByteArray(ExchangeJson.encodeExchange(exchange)));
      assertThat(http.send(request.build(), BodyHandlers.discarding()).statusCode()).isEqualTo(200);

      var registration = new TitleRegistration("film", "1".repeat(64), 5_000, 1_000, 2_000);
      return single.client.registerTitle(registration).title().id();
    }
  }
}
