package com.sowatch.launcher;

import java.io.IOException;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Puts sockets of this process behind {@link HomeRouter}s. This process's network namespace is on
 * both sides of each router: a socket that is bound to a home's private address sends through that
 * home's router, and the namespace then forwards the packet as the router's ISP would.
 */
public final class HomeNetworks implements AutoCloseable {
  /** All homes' private addresses. */
  public static final String PRIVATE_PREFIX = "192.168.0.0/16";

  /** The routing table of the routers' public addresses. */
  public static final int PUBLIC_ROUTE_TABLE = 999;

  private static final List<List<String>> UNSHARE_COMMANDS =
      List.of(List.of("unshare", "--net"), List.of("unshare", "--map-root-user", "--net"));

  private static final String PROBE_SCRIPT =
      """
      ip link add name lan type veth peer name wan
      nsenter --version
      nft -f - <<END
      %s
      END
      """
          .formatted(HomeRouter.formatRules(RouterKind.DEPENDENT_MAPPING, ""));

  private final List<HomeRouter> routers = new ArrayList<>();

  /**
   * Needs {@link NetworkNamespace#enableForwarding}. The caller's rules, from preference 20, must
   * look up {@link #PUBLIC_ROUTE_TABLE} and the local table.
   */
  public HomeNetworks() throws IOException, InterruptedException {
    NetworkNamespace.checkIsolated();
    NetworkNamespace.runCommand("ip", "route", "add", "local", PRIVATE_PREFIX, "dev", "lo");
  }

  /** Makes this process's namespace the whole Internet, in which 127.0.0.0/8 is public. */
  public static HomeNetworks createInternet() throws IOException, InterruptedException {
    NetworkNamespace.enableForwarding();
    NetworkNamespace.runWithInput(
        """
        rule add pref 20 lookup %d
        rule add pref 30 lookup local
        rule del pref 0
        """
            .formatted(PUBLIC_ROUTE_TABLE),
        "ip",
        "-batch",
        "-");
    return new HomeNetworks();
  }

  /**
   * Returns a command for {@link NetworkNamespace#startProcess} under which routers work, or null.
   * That takes Linux, root or user namespaces, and the programs unshare, nsenter, ip and nft.
   */
  public static @Nullable List<String> findUnshareCommand() throws InterruptedException {
    for (List<String> command : UNSHARE_COMMANDS) {
      List<String> probe = new ArrayList<>(command);
      probe.addAll(List.of("sh", "-ec", PROBE_SCRIPT));
      try {
        NetworkNamespace.runCommand(probe.toArray(String[]::new));
        return command;
      } catch (IOException _) {
        // The next command needs other privileges.
      }
    }
    return null;
  }

  /** Adds a home. {@code kind} is not {@link RouterKind#OPEN}, since an open host has no router. */
  public synchronized HomeRouter addRouter(RouterKind kind, InetAddress publicAddress)
      throws IOException, InterruptedException {
    var router = new HomeRouter(routers.size(), kind, publicAddress);
    routers.add(router);
    router.connectLinks();
    return router;
  }

  /** Removes the routers' namespaces, as the end of this process would. */
  @Override
  public synchronized void close() {
    routers.forEach(HomeRouter::stop);
  }
}
