package com.sowatch.lab.bytes;

import com.sowatch.client.AccountClient;
import com.sowatch.client.HttpAccountClient;
import com.sowatch.client.OpenTitle;
import com.sowatch.client.Viewer;
import com.sowatch.lab.cluster.RunClock;
import com.sowatch.lab.network.Arrivals;
import com.sowatch.lab.network.ViewerPlan;
import com.sowatch.lab.workload.Geography;
import com.sowatch.lab.workload.Session;
import com.sowatch.lab.workload.ViewerProfile;
import com.sowatch.launcher.RouterKind;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.content.CredentialGrant;
import com.sowatch.protocol.content.TitleDescriptor;
import java.io.IOException;
import java.net.InetAddress;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Takes one instance of the SDK through its session. */
final class ViewerDriver {
  private final IspProcess.Context context;
  private final long startMs;
  private final ViewerPlan plan;
  private final ViewerProbe probe;
  private final HttpClient httpClient;
  private final Viewer viewer;

  /** Starts the SDK, which verifies its cache now, and is silent until its first title. */
  ViewerDriver(IspProcess.Context context, Arrivals.Arrival arrival)
      throws IOException, InterruptedException {
    this.context = context;
    startMs = arrival.timeMs();
    plan = arrival.plan();
    Path stateDirectory = context.directory().resolve("viewer-" + plan.peerId());
    probe =
        new ViewerProbe(
            context,
            plan,
            context.content().fillStateDirectory(stateDirectory, plan.cache().runs()));
    InetAddress address = context.network().getLocalAddress(plan.peerId());
    // The account service ranks a descriptor's servers by the address that asks.
    httpClient = HttpClient.newBuilder().localAddress(address).executor(Runnable::run).build();
    ViewerProfile profile = plan.profile();
    int maxPieceBytes =
        plan.session().steps().stream()
            .mapToInt(step -> step.title().pieceBytes())
            .max()
            .orElseThrow();
    viewer =
        Viewer.createBuilder(createAccountClient(), stateDirectory)
            .setLocalAddress(address)
            .setUploadPort(Geography.SOURCE_PORT)
            .setSlotCount(profile.slotCount())
            .setUplinkBitsPerSecond(Math.round(profile.uplinkMbit() * 1e6))
            .setCacheBytes((long) profile.cachePieceCount() * maxPieceBytes)
            .setThreads(context.threads())
            .setInterceptor(probe)
            .start();
  }

  /** Blocks until the session ends, which may be after the run. */
  void followSession(RunClock clock) throws IOException, InterruptedException {
    clock.sleepUntil(startMs);
    probe.startRecording(network ->
        context.recording().addViewer(plan.peerId(), plan.profile().slotCount(), network));
    if (context.topology().geography.getRouters().isBrowser(plan.peerId())) {
      throw new IllegalArgumentException("browser_share is not 0; only sim mode has browsers");
    }
    RouterKind routerKind = context.topology().geography.getRouters().getKind(plan.peerId());
    probe.recordEvent((recorder, _) -> recorder.setRouterKind(routerKind));
    probe.recordEvent((recorder, _) -> recorder.recordDownlinkRate(plan.profile().downlinkMbit()));
    for (Session.Run run : plan.cache().runs()) {
      probe.recordEvent(
          (recorder, _) -> recorder.addCachedPieces(run.titleId(), run.start(), run.end()));
    }
    Session session = plan.session();
    OpenTitle title = null;
    for (long nowMs = startMs; nowMs < session.endMs(); nowMs = session.findNextChangeMs(nowMs)) {
      clock.sleepUntil(nowMs);
      Session.Step step = session.findStep(nowMs);
      if (title == null || !title.getTitle().equals(step.title())) {
        title = viewer.openTitle(Content.getTitleName(step.title().id()));
      }
      title.playByClock(step.getPieceAt(nowMs));
    }
    clock.sleepUntil(session.endMs());
    if (!session.leavesWithNotice()) {
      probe.muteExchanges();
      context.network().disconnectHost(plan.peerId());
    }
    viewer.close();
    probe.stopRecording();
    httpClient.shutdownNow();
  }

  /** Applies the slow periods of the viewer, if it has any. */
  void followUplink(RunClock clock) throws IOException, InterruptedException {
    ViewerProfile profile = plan.profile();
    for (long nowMs = startMs;
        nowMs < plan.session().endMs();
        nowMs = profile.findUplinkChangeMs(plan.peerId(), nowMs)) {
      clock.sleepUntil(nowMs);
      context.network().setUplink(plan.peerId(), profile.getUplinkMbit(plan.peerId(), nowMs));
    }
  }

  boolean hasSlowPeriods() {
    return plan.profile().behaviour() == ViewerProfile.Behaviour.SLOW;
  }

  /** Renews a credential that has the plan's peer id, so that the viewer keeps that id. */
  private AccountClient createAccountClient() {
    var account = new HttpAccountClient(context.services().accountUri(), httpClient);
    Credential initial = context.issueCredential(Role.VIEWER, plan.peerId());
    return new AccountClient() {
      @Override
      public CredentialGrant fetchCredential(@Nullable Credential previous) throws IOException {
        return account.fetchCredential(Objects.requireNonNullElse(previous, initial));
      }

      @Override
      public TitleDescriptor fetchDescriptor(String titleName, Credential credential)
          throws IOException {
        return account.fetchDescriptor(titleName, credential);
      }

      @Override
      public HttpClient getHttpClient() {
        return httpClient;
      }
    };
  }
}
