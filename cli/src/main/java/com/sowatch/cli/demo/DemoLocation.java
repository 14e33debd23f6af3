package com.sowatch.cli.demo;

import com.sowatch.protocol.Endpoint;
import java.net.InetAddress;
import java.util.List;

/**
 * A PID of the sample map. Open hosts are at 127.ISP.METRO.HOST, and routers at 240.ISP.METRO.HOST.
 */
record DemoLocation(int ispOctet, int metroOctet) {
  static final List<DemoLocation> SERVER_LOCATIONS =
      List.of(new DemoLocation(100, 1), new DemoLocation(100, 2));
  static final int ISP_COUNT = 3;
  private static final int ROUTER_OCTET = 240;

  /** Consecutive viewers are in different ISPs, so that the nearest peer is not the latest one. */
  static DemoLocation locateViewer(int viewerIndex) {
    return new DemoLocation(10 * (1 + viewerIndex % ISP_COUNT), 1 + viewerIndex / ISP_COUNT % 2);
  }

  static DemoLocation locateEndpoint(Endpoint endpoint) {
    return new DemoLocation(
        (int) (endpoint.addressLow() >> 16 & 0xff), (int) (endpoint.addressLow() >> 8 & 0xff));
  }

  InetAddress getAddress(int hostOctet) {
    return InetAddress.ofLiteral("127." + ispOctet + "." + metroOctet + "." + hostOctet);
  }

  InetAddress getRouterAddress(int hostOctet) {
    return InetAddress.ofLiteral(
        ROUTER_OCTET + "." + ispOctet + "." + metroOctet + "." + hostOctet);
  }

  static boolean isRouter(Endpoint endpoint) {
    return (endpoint.addressLow() >> 24 & 0xff) == ROUTER_OCTET;
  }

  String getIspName() {
    return "isp-" + (char) ('a' + ispOctet / 10 - 1);
  }
}
