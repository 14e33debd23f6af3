package com.sowatch.lab.bytes;

import com.sowatch.lab.check.ServerRecorder;
import com.sowatch.lab.cluster.JobGroup;
import com.sowatch.lab.cluster.RunClock;
import com.sowatch.lab.network.Arrivals;
import com.sowatch.lab.workload.Cluster;
import com.sowatch.lab.workload.World;
import com.sowatch.launcher.ChildProcess;
import com.sowatch.launcher.NetworkNamespace;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.auth.SecretFiles;
import com.sowatch.server.ContentServer;
import com.sowatch.server.ServerConfig;
import com.sowatch.source.runtime.IoThreads;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** The process that runs one ISP's servers and viewers, in that ISP's network namespace. */
final class IspProcess {
  /** Starts the name of one ISP's histogram of how late its threads run a task, in ms. */
  static final String LAG_PREFIX = "lag:";

  private static final String NAME_PREFIX = "isp-";
  private static final int LAG_INTERVAL_MS = 20;

  /** QUIC costs a core for about 30 viewers at 4 Mbit/s, and load is uneven between loops. */
  private static final int HOSTS_PER_EVENT_LOOP = 16;

  private static final Duration CREDENTIAL_VALIDITY = Duration.ofDays(3);

  /** What the hosts of one ISP share. */
  record Context(
      Topology topology,
      IspNetwork network,
      Services services,
      KeyRing keyRing,
      Content content,
      Recording recording,
      IoThreads threads,
      Path directory) {
    Credential issueCredential(Role role, long peerId) {
      return keyRing.issueCredential(role, peerId, Instant.now().plus(CREDENTIAL_VALIDITY), null);
    }
  }

  private IspProcess() {}

  static ChildProcess startProcess(RunFiles files, int isp) throws IOException {
    return files.startProcess(IspProcess.class, NAME_PREFIX + isp, List.of("unshare", "--net"));
  }

  public static void main(String[] arguments) {
    RunFiles.runUntilKilled(() ->
        runIsp(
            new RunFiles(Path.of(arguments[0])),
            Integer.parseInt(arguments[1].substring(NAME_PREFIX.length()))));
  }

  private static void runIsp(RunFiles files, int isp) throws IOException, InterruptedException {
    Job job = files.readMessage(RunFiles.JOB, Job.class);
    World world = job.loadWorld();
    var topology = new Topology(world);
    NetworkNamespace.enableForwarding();
    files.writeMessage(RunFiles.ISP_STARTED + isp, true);
    // This process is killed if the core process ends, so it needs no liveness check.
    var services = files.waitForMessage(RunFiles.SERVICES, Services.class, () -> {});
    var recording = new Recording(world, isp, job.getClockToleranceMs());
    var context =
        new Context(
            topology,
            new IspNetwork(topology, isp),
            services,
            services.parseKeyRing(),
            new Content(files, world),
            recording,
            new IoThreads(2 + topology.listLinks(isp).size() / HOSTS_PER_EVENT_LOOP, 4),
            files.getMemoryDirectory());
    for (Cluster cluster : topology.listClusters(isp)) {
      for (ServerAddress server : cluster.machines()) {
        startServer(context, cluster, server);
      }
    }
    List<ViewerDriver> viewers = new ArrayList<>();
    for (Arrivals.Arrival arrival : topology.listArrivals(isp)) {
      viewers.add(new ViewerDriver(context, arrival));
    }
    var probe = new RoundTripProbe(topology, isp, recording);
    files.writeMessage(RunFiles.ISP_READY + isp, true);

    var clock = new RunClock(files.waitForMessage(RunFiles.START, Long.class, () -> {}));
    recording.setClock(clock);
    var jobs = new JobGroup();
    probe.startJobs(jobs);
    for (ViewerDriver viewer : viewers) {
      jobs.startDaemon("session", () -> viewer.followSession(clock));
      if (viewer.hasSlowPeriods()) {
        jobs.startDaemon("uplink", () -> viewer.followUplink(clock));
      }
    }
    long endMs = world.scenario().getEndMs();
    for (long nowMs = 0; nowMs < endMs; nowMs += LAG_INTERVAL_MS) {
      clock.sleepUntil(nowMs);
      jobs.checkJobs();
      measureLag(context, isp, clock, nowMs);
    }
    clock.sleepUntil(endMs);
    files.writeMessage(RunFiles.ISP_RESULT + isp, recording.finish());
  }

  /** Sends a task the way of a downloaded piece: through an event loop, then the disk threads. */
  private static void measureLag(Context context, int isp, RunClock clock, long dueMs) {
    Runnable recordLag =
        () -> context.recording().recordValue(LAG_PREFIX + isp, clock.getNowMs() - dueMs);
    context
        .threads()
        .getEventLoops()
        .execute(() -> context.threads().getDiskExecutor().execute(recordLag));
  }

  private static void startServer(Context context, Cluster cluster, ServerAddress server)
      throws IOException {
    Path directory = context.directory().resolve("server-" + server.serverId());
    BitSet titleIds = context.topology().world.servers().getTitleIds(cluster, 0);
    var config =
        new ServerConfig(
            Endpoint.fromAddress(
                context.topology().getAddress(server.serverId()), server.endpoint().port()),
            directory.resolve("content"),
            cluster.slotCount(),
            directory.resolve("credential"),
            directory.resolve("access.keys"),
            context.services().trackers(),
            0,
            Endpoint.fromAddress(InetAddress.getLoopbackAddress(), 0),
            null,
            List.of());
    context.content().fillContentDirectory(config.contentDirectory(), titleIds);
    SecretFiles.writeSecret(
        config.credentialFile(), context.issueCredential(Role.SERVER, server.serverId()).toText());
    SecretFiles.writeSecret(config.accessKeysFile(), context.keyRing().deriveAccessKeys().toText());
    var probe = new SourceProbe<ServerRecorder>(context.recording());
    probe.startRecording(
        network -> context.recording().addServer(server.serverId(), cluster.slotCount(), network));
    probe.recordEvent((recorder, nowMs) -> recorder.setTitles(titleIds, nowMs));
    ContentServer.start(config, probe);
  }
}
