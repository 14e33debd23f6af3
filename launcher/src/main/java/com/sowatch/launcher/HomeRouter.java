package com.sowatch.launcher;

import static com.sowatch.launcher.NetworkNamespace.GATEWAY;
import static com.sowatch.launcher.NetworkNamespace.LINK_OPTIONS;
import static com.sowatch.launcher.NetworkNamespace.MAC_ADDRESS;
import static com.sowatch.launcher.NetworkNamespace.NEXT_HOP;

import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.Endpoint;
import java.io.IOException;
import java.net.InetAddress;

/** A Linux NAT router in a network namespace of its own. See {@link HomeNetworks}. */
public final class HomeRouter {
  /** 192.168.0.0. Each home has a /29. */
  private static final int FIRST_PRIVATE_ADDRESS = 0xc0a8_0000;

  private static final int SUBNET_SIZE = 8;
  private static final int FIRST_ROUTE_TABLE = 1_000;

  private final int index;
  private final RouterKind kind;

  /** Keeps the namespace alive. Its input ends when this process does, however it ends. */
  private final Process holder;

  private InetAddress publicAddress;
  private int restartCount;

  HomeRouter(int index, RouterKind kind, InetAddress publicAddress) throws IOException {
    if (kind == RouterKind.OPEN) {
      throw new IllegalArgumentException("kind is OPEN; an open host has no router");
    }
    this.index = index;
    this.kind = kind;
    this.publicAddress = publicAddress;
    holder = new ProcessBuilder("unshare", "--net", "sh", "-c", "echo; read _").start();
    // Until the holder has written, its namespace may still be this process's.
    if (holder.getInputStream().read() < 0) {
      throw new IOException("unshare could not create the network namespace of a router");
    }
  }

  /** Returns the address to which the sockets of host {@code hostIndex}, 0 to 5, must be bound. */
  public InetAddress getPrivateAddress(int hostIndex) {
    Arguments.checkRange("hostIndex", hostIndex, 0, SUBNET_SIZE - 3);
    return getSubnetAddress(1 + hostIndex);
  }

  public InetAddress getPublicAddress() {
    return publicAddress;
  }

  /** Loses every mapping. Later ones have other ports, and an address that may be the same. */
  public void restart(InetAddress newPublicAddress) throws IOException, InterruptedException {
    int firstPort = 2_000 + 1_000 * (restartCount++ % 30);
    // Masquerading forgets the mappings of an address that is removed.
    runInRouter(
        """
        nft -f - <<END
        flush ruleset
        %s
        END
        ip address flush dev wan
        """
            .formatted(formatRules(kind, "to :%d-%d".formatted(firstPort, firstPort + 999))));
    runIpCommands("route del " + formatPublicRoute());
    publicAddress = newPublicAddress;
    connectPublicAddress();
  }

  void connectLinks() throws IOException, InterruptedException {
    String subnet = getSubnetAddress(0).getHostAddress() + "/29";
    // Without a loopback address, it forwards packets for 127.0.0.1 too.
    runInRouter(NetworkNamespace.FORWARDING_SCRIPT + "ip address flush dev lo");
    runIpCommands(
        """
        link add name lan%1$d type veth peer name lan netns %2$d
        link add name wan%1$d type veth peer name wan netns %2$d
        %3$s%4$s
        route add default %5$s dev lan%1$d table %6$d
        route add local %7$s dev lo table %6$d
        rule add pref 15 iif lo from %7$s lookup %6$d
        """
            .formatted(
                index,
                holder.pid(),
                formatLinkCommands("lan" + index),
                formatLinkCommands("wan" + index),
                NEXT_HOP,
                FIRST_ROUTE_TABLE + index,
                subnet));
    runInRouter(
        """
        ip -batch - <<END
        %s%s
        route add %s %s dev lan
        END
        nft -f - <<END
        %s
        END
        """
            .formatted(
                formatLinkCommands("lan"),
                formatLinkCommands("wan"),
                subnet,
                NEXT_HOP,
                formatRules(kind, "")));
    connectPublicAddress();
  }

  void stop() {
    holder.destroyForcibly();
  }

  /** Returns an nftables rule set. {@code ports} is empty, or the external ports of masquerade. */
  static String formatRules(RouterKind kind, String ports) {
    return """
    table ip router {
      chain input {
        type filter hook input priority filter
        %s
      }
      chain forward {
        type filter hook forward priority filter; policy drop
        %s
        iifname "lan" ip daddr != %s accept
        ct state established,related accept
      }
      chain postrouting {
        type nat hook postrouting priority srcnat
        oifname "wan" meta l4proto { tcp, udp } masquerade %s %s
      }
    }
    """
        .formatted(
            kind == RouterKind.ACCEPTING_INPUT ? "" : "iifname \"wan\" ct state new drop",
            kind == RouterKind.UDP_BLOCKED ? "meta l4proto udp drop" : "",
            HomeNetworks.PRIVATE_PREFIX,
            ports,
            kind == RouterKind.DEPENDENT_MAPPING ? "fully-random" : "");
  }

  /** Only permanent entries are exempt from the neighbour table's limit, which is machine-wide. */
  private static String formatLinkCommands(String device) {
    return """
    link set dev %1$s %2$s
    neighbor replace %3$s lladdr %4$s dev %1$s nud permanent
    """
        .formatted(device, LINK_OPTIONS, GATEWAY, MAC_ADDRESS);
  }

  private void connectPublicAddress() throws IOException, InterruptedException {
    runInRouter(
        """
        ip -batch - <<END
        address add %s/32 dev wan
        %s
        route replace default %s dev wan
        END
        """
            .formatted(publicAddress.getHostAddress(), formatLinkCommands("wan"), NEXT_HOP));
    runIpCommands("route add " + formatPublicRoute());
  }

  private String formatPublicRoute() {
    return "%s %s dev wan%d table %d"
        .formatted(
            publicAddress.getHostAddress(), NEXT_HOP, index, HomeNetworks.PUBLIC_ROUTE_TABLE);
  }

  private InetAddress getSubnetAddress(int offset) {
    return Endpoint.fromIpv4(FIRST_PRIVATE_ADDRESS + index * SUBNET_SIZE + offset, 0)
        .toSocketAddress()
        .getAddress();
  }

  private static void runIpCommands(String lines) throws IOException, InterruptedException {
    NetworkNamespace.runWithInput(lines + "\n", "ip", "-batch", "-");
  }

  private void runInRouter(String script) throws IOException, InterruptedException {
    // The id of a process that has ended may belong to one in any namespace.
    if (!holder.isAlive()) {
      throw new IOException("the router " + publicAddress.getHostAddress() + " has stopped");
    }
    NetworkNamespace.runCommand(
        "nsenter", "--target", Long.toString(holder.pid()), "--net", "sh", "-ec", script);
  }
}
