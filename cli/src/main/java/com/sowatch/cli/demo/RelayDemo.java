package com.sowatch.cli.demo;

import com.sowatch.admin.AdminClient;
import com.sowatch.client.AccountClient;
import com.sowatch.client.OpenTitle;
import com.sowatch.client.Viewer;
import com.sowatch.client.ViewerListener;
import com.sowatch.launcher.HomeNetworks;
import com.sowatch.launcher.RouterKind;
import com.sowatch.protocol.Title;
import com.sowatch.server.publishing.Publisher;
import com.sowatch.source.runtime.CloseStack;
import com.sowatch.source.runtime.IoThreads;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * The demonstration's second title. Its only holder and its viewer are behind NATs that cannot
 * connect, so an open peer of their ISP relays its pieces.
 */
final class RelayDemo {
  static final int VIEWER_COUNT = 3;

  private static final String TITLE_NAME = "relayed";
  private static final int TITLE_BYTES = 16_000_000;
  private static final int BITS_PER_SECOND = 4_000_000;
  private static final int FIRST_HOST_OCTET = 101;

  private final Path directory;
  private final CloseStack resources;
  private final HomeNetworks homes;
  private final AccountClient account;
  private final IoThreads threads;
  private final byte[] content = new byte[TITLE_BYTES];
  private int viewerCount;

  RelayDemo(
      Path directory,
      CloseStack resources,
      HomeNetworks homes,
      AccountClient account,
      IoThreads threads) {
    this.directory = directory;
    this.resources = resources;
    this.homes = homes;
    this.account = account;
    this.threads = threads;
    new SplittableRandom().nextBytes(content);
  }

  /** Publishes the title, and starts the relay and the holder, which fetches it from servers. */
  void startPeers(AdminClient admin, Path contentDirectory)
      throws IOException, InterruptedException {
    Path file = Files.write(directory.resolve(TITLE_NAME), content);
    Publisher.publishFile(
        admin, file, contentDirectory, TITLE_NAME, Title.DEFAULT_PIECE_BYTES, BITS_PER_SECOND);
    openTitle(RouterKind.OPEN, new ViewerListener() {});
    checkCopy(openTitle(RouterKind.DEPENDENT_MAPPING, new ViewerListener() {}));
  }

  /** Call once the holder has had time to report its pieces. */
  OpenTitle startViewer(ViewerListener listener) throws IOException, InterruptedException {
    OpenTitle title = openTitle(RouterKind.DEPENDENT_MAPPING, listener);
    title.playByClock(0);
    return title;
  }

  void checkCopy(OpenTitle title) throws IOException {
    try (InputStream copy = Channels.newInputStream(title.openChannel())) {
      if (!Arrays.equals(copy.readAllBytes(), content)) {
        throw new IOException(
            "a copy of the title " + TITLE_NAME + " differs from the published file");
      }
    }
  }

  private OpenTitle openTitle(RouterKind kind, ViewerListener listener)
      throws IOException, InterruptedException {
    DemoLocation location = DemoLocation.locateViewer(0);
    int hostOctet = FIRST_HOST_OCTET + viewerCount++;
    InetAddress address =
        kind == RouterKind.OPEN
            ? location.getAddress(hostOctet)
            : homes.addRouter(kind, location.getRouterAddress(hostOctet)).getPrivateAddress(0);
    Viewer viewer =
        Viewer.createBuilder(account, directory.resolve("viewer-" + hostOctet))
            .setLocalAddress(address)
            .setThreads(threads)
            .setListener(listener)
            .start();
    return resources.push(viewer).openTitle(TITLE_NAME);
  }
}
