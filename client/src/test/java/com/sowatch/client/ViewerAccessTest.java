package com.sowatch.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Refusal;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.protocol.Reply;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Credentials, grants and withdrawals. */
@Timeout(60)
class ViewerAccessTest extends ViewerFixture {
  private static final long WITHDRAWAL_VERSION = 10;

  @Test
  void renewsCredentialAndDescriptor() throws Exception {
    startServer(Behavior.HONEST);
    validitySeconds = 1;
    Viewer viewer = startViewer();
    String firstCredential = Files.readString(stateDirectory.resolve("credential"));
    viewer.openTitle("title");

    await().atMost(Duration.ofMinutes(2)).until(() -> descriptorCount.get() >= 3);

    assertThat(Files.readString(stateDirectory.resolve("credential")))
        .isNotEqualTo(firstCredential);
  }

  @Test
  void ticketSurvivesOneCredentialRenewal() throws Exception {
    startServer(Behavior.HONEST);

    readTitle(startViewer());
    Exchange exchange = receiveOffer();

    renewCredential();
    assertThat(fetchFromViewer(exchange, credentials.get(0))).isEqualTo(200);
    assertThat(fetchFromViewer(exchange, credentials.get(1))).isEqualTo(200);

    renewCredential();
    assertThat(fetchFromViewer(exchange, credentials.get(0))).isEqualTo(403);
    assertThat(fetchFromViewer(exchange, credentials.get(2))).isEqualTo(200);
  }

  @Test
  void runningViewerAdoptsANewPeerIdWithoutStoringIt() throws Exception {
    startServer(Behavior.HONEST);

    Viewer viewer = startViewer();
    readTitle(viewer);

    peerId = 2;
    renewCredential();

    assertThat(viewer.getPeerId()).isEqualTo(2);
    assertThat(fetchFromViewer(receiveOffer(), credentials.get(1))).isEqualTo(200);
    assertThat(Files.readString(stateDirectory.resolve("credential")))
        .contains(credentials.get(0).toText());
  }

  @Test
  void withdrawalSeenAtARenewalEndsABlockedRead() throws IOException {
    startServer(Behavior.STALL_HALFWAY);
    validitySeconds = 1;
    SeekableByteChannel channel = startViewer().openTitle("title").openChannel();
    isWithdrawn = true;

    assertThatThrownBy(() -> channel.read(ByteBuffer.allocate(1)))
        .isInstanceOf(TitleWithdrawnException.class);
  }

  @Test
  void trackerEndsPlaybackFromTheCacheOfAWithdrawnTitle() throws Exception {
    SeekableByteChannel channel = openCachedTitle(startViewer());

    assertThat(refuseIdleExchange(RefusalReason.TITLE_WITHDRAWN).titleId()).isEqualTo(5);

    await().until(() -> !channel.isOpen());
    assertThatThrownBy(() -> readFirstByte(channel)).isInstanceOf(TitleWithdrawnException.class);
  }

  @Test
  void accountServiceEndsPlaybackFromTheCacheWhileTrackersAreSilent() throws Exception {
    SeekableByteChannel channel = openCachedTitle(startViewer());

    isWithdrawn = true;
    suspendedMs.addAndGet(41_000);

    await().until(() -> !channel.isOpen());
    assertThatThrownBy(() -> readFirstByte(channel)).isInstanceOf(TitleWithdrawnException.class);
  }

  @Test
  void replyWithAStaleCatalogueDoesNotPostponeTheWithdrawalCheck() throws Exception {
    startServer(Behavior.HONEST);
    TitleGrant grant = startViewer().openTitle("title").getGrant();
    long dueMs = grant.getDueMs();
    Reply reply = createRefusal(RefusalReason.NO_SOURCE);
    suspendedMs.addAndGet(5_000);

    grant.recordReply(reply.withStaleCatalogue());
    assertThat(grant.getDueMs()).isEqualTo(dueMs);

    grant.recordReply(reply);
    assertThat(grant.getDueMs()).isGreaterThan(dueMs);
  }

  @Test
  void trackersRevocationBindsDespiteRenewalsUntilATrackerAcceptsTheViewer() throws Exception {
    startServer(Behavior.HONEST);
    TitleGrant grant = startViewer().openTitle("title").getGrant();

    grant.recordReply(createReply(Refusal.createRevocation(2_000)));
    grant.renew();
    suspendedMs.addAndGet(16_000);

    await()
        .untilAsserted(() ->
            assertThatThrownBy(grant::checkAccess).isInstanceOf(AccessRefusedException.class));
    grant.recordReply(createRefusal(RefusalReason.NO_SOURCE));
    assertThat(grant.isDenied()).isFalse();
  }

  @Test
  void onlyADescriptorOfLaterRevocationsEndsATrackersRevocation() throws Exception {
    startServer(Behavior.HONEST);
    TitleGrant grant = startViewer().openTitle("title").getGrant();
    grant.recordReply(createReply(Refusal.createRevocation(2_000, 5)));
    suspendedMs.addAndGet(16_000);
    await().until(grant::isDenied);

    revocationVersion = 5;
    grant.renew();
    assertThat(grant.isDenied()).isTrue();

    revocationVersion = 6;
    grant.renew();
    assertThat(grant.isDenied()).isFalse();
  }

  @Test
  void currentTrackerOverrulesTheWithdrawalOfAStaleOne() throws Exception {
    OpenTitle title = openWithStaleWithdrawal();

    title.getGrant().recordReply(createRefusal(RefusalReason.NO_SOURCE));
    title.getGrant().recordReply(createStaleWithdrawal(120_000));
    suspendedMs.addAndGet(61_000);
    title.getGrant().getDueMs();

    assertThat(title.isOpen()).isTrue();
  }

  @Test
  void staleWithdrawalBindsIfNoTrackerOverrulesIt() throws Exception {
    OpenTitle title = openWithStaleWithdrawal();

    suspendedMs.addAndGet(31_000);

    await().until(() -> !title.isOpen());
  }

  @Test
  void staleWithdrawalBindsSoonerWithoutTheAccountService() throws Exception {
    OpenTitle title = openWithStaleWithdrawal();

    isAccountReachable = false;
    suspendedMs.addAndGet(5_000);

    await().atMost(Duration.ofSeconds(15)).until(() -> !title.isOpen());
  }

  @Test
  void staleWithdrawalBindsAfterARecentConfirmation() throws Exception {
    startServer(Behavior.HONEST);
    OpenTitle title = startViewer().openTitle("title");
    title.getGrant().recordReply(createRefusal(RefusalReason.NO_SOURCE));
    title.getGrant().recordReply(createRefusal(RefusalReason.TITLE_WITHDRAWN).withStaleCatalogue());

    suspendedMs.addAndGet(61_000);
    Thread.sleep(3_000);

    assertThat(title.isOpen()).isFalse();
  }

  @Test
  void staleWithdrawalThatIsReportedLateBindsWithin60SecondsOfIt() throws Exception {
    startServer(Behavior.HONEST);
    OpenTitle title = startViewer().openTitle("title");
    suspendedMs.addAndGet(45_000);

    title.getGrant().recordReply(createStaleWithdrawal(44_000));
    suspendedMs.addAndGet(15_000);
    title.getGrant().getDueMs();

    assertThatThrownBy(title.getGrant()::checkNotWithdrawn)
        .isInstanceOf(TitleWithdrawnException.class);
  }

  @ParameterizedTest
  @CsvSource({"11, 11, true", "0, 11, true", "9, 9, false"})
  void onlyALaterStateVersionOverrulesAStaleWithdrawal(
      long initialVersion, long renewedVersion, boolean isOpenExpected) throws Exception {
    stateVersion = initialVersion;
    startServer(Behavior.HONEST);
    OpenTitle title = startViewer().openTitle("title");

    title.getGrant().recordReply(createStaleWithdrawal(0));
    stateVersion = renewedVersion;
    title.getGrant().renew();
    suspendedMs.addAndGet(31_000);
    title.getGrant().getDueMs();

    assertThat(title.isOpen()).isEqualTo(isOpenExpected);
  }

  @ParameterizedTest
  @CsvSource({"40000, 1000000, true", "5000, 1000000, false", "40000, 999999, false"})
  void onlyAnExchangeSentWellAfterAWithdrawalOverrulesIt(
      long ageMs, long acceptedSequence, boolean isOpenExpected) throws Exception {
    startServer(Behavior.HONEST);
    OpenTitle title = startViewer().openTitle("title");
    TitleGrant grant = title.getGrant();
    suspendedMs.addAndGet(40_000);
    grant.renew();
    grant.recordExchange(1_000_000);

    var refusal = new Refusal(RefusalReason.NO_SOURCE, 0);
    grant.recordReply(new Reply(0, 1, acceptedSequence, null, null, refusal, null));
    grant.recordReply(createStaleWithdrawal(ageMs));
    suspendedMs.addAndGet(31_000);
    grant.getDueMs();

    assertThat(title.isOpen()).isEqualTo(isOpenExpected);
  }

  @ParameterizedTest
  @CsvSource({"404, 11, true", "404, 9, false", "410, 11, false"})
  void onlyAServerWithALaterUndoOverrulesAStaleTracker(
      int status, long version, boolean isOpenExpected) throws Exception {
    startServer(Behavior.HONEST);
    OpenTitle title = startViewer().openTitle("title");
    isAccountReachable = false;
    serverStatus = status;
    serverVersion = version;

    title.getGrant().recordReply(createStaleWithdrawal(0));
    assertThatThrownBy(title.getGrant()::renew).hasMessage("cannot connect");
    title.getGrant().recordReply(createStaleWithdrawal(0));
    suspendedMs.addAndGet(31_000);
    title.getGrant().getDueMs();

    assertThat(title.isOpen()).isEqualTo(isOpenExpected);
  }

  @ParameterizedTest
  @CsvSource({"true, 5, true", "true, 20, false", "false, 5, false"})
  void onlyACurrentServerOverrulesOnlyAStaleAccountService(
      boolean isStale, long ageSeconds, boolean isOpenExpected) throws Exception {
    startServer(Behavior.HONEST);
    OpenTitle title = startViewer().openTitle("title");
    isWithdrawn = true;
    isAccountStale = isStale;
    serverVersion = 11;
    serverAgeSeconds = ageSeconds;

    title.getGrant().renew();
    assertThat(title.isOpen()).isEqualTo(isOpenExpected);

    serverStatus = 410;
    suspendedMs.addAndGet(15_000);
    await().until(() -> !title.isOpen());
  }

  private static Reply createStaleWithdrawal(long ageMs) {
    return createReply(Refusal.createWithdrawal(0, ageMs, WITHDRAWAL_VERSION)).withStaleCatalogue();
  }

  private OpenTitle openWithStaleWithdrawal() throws IOException {
    startServer(Behavior.HONEST);
    OpenTitle title = startViewer().openTitle("title");
    title.getGrant().recordReply(createRefusal(RefusalReason.TITLE_WITHDRAWN).withStaleCatalogue());
    return title;
  }

  private static Reply createRefusal(RefusalReason reason) {
    return createReply(new Refusal(reason, 0));
  }

  private static Reply createReply(Refusal refusal) {
    return new Reply(0, 1, Long.MAX_VALUE, null, null, refusal, null);
  }

  @Test
  void firstReadAfterASuspensionLearnsOfAWithdrawal() throws Exception {
    SeekableByteChannel channel = openCachedTitle(startViewer());

    isWithdrawn = true;
    suspendedMs.addAndGet(61_000);

    assertThatThrownBy(() -> channel.read(ByteBuffer.allocate(1)))
        .isInstanceOf(TitleWithdrawnException.class);
  }

  @Test
  void isolatedViewerPlaysItsCacheForAtMostAnHourAndResumesWithANewGrant() throws Exception {
    validitySeconds = 7 * 86_400;
    SeekableByteChannel channel =
        openCachedTitle(
            resources.push(createBuilder().setReadTimeout(Duration.ofSeconds(3)).start()));
    isAccountReachable = false;

    suspendedMs.addAndGet(3_400_000);
    assertThat(readFirstByte(channel)).isEqualTo(content[0]);
    suspendedMs.addAndGet(200_000);
    assertThatThrownBy(() -> channel.position(0))
        .hasMessageContaining("has expired")
        .hasMessageContaining("cannot connect");

    isAccountReachable = true;
    await().ignoreExceptions().until(() -> readFirstByte(channel) == content[0]);
  }

  @Test
  void expiredCredentialIsRenewedBeforeTheFirstReadOrOpenAfterASuspension() throws Exception {
    Viewer viewer = startViewer();
    SeekableByteChannel channel = openCachedTitle(viewer);

    suspendedMs.addAndGet(2 * 3_600_000);
    readFirstByte(channel);
    assertThat(descriptorCredential).isEqualTo(credentials.get(1));

    suspendedMs.addAndGet(2 * 3_600_000);
    viewer.openTitle("title");
    assertThat(credentials).hasSize(3);
  }
}
