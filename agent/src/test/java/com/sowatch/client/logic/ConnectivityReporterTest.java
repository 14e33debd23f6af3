package com.sowatch.client.logic;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Acknowledgement;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Mapping;
import com.sowatch.protocol.Stamp;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ConnectivityReporterTest extends ClusterFixture {
  @Test
  void newPrivateAddressIsAdoptedUnderAnUnchangedMapping() {
    var reporter = new ConnectivityReporter(viewer, new PathTable(viewer), 1);
    viewer.localEndpoint = Endpoint.fromIpv4(0x0a000001, 7_000);
    reporter.onAcknowledged(0, createAcknowledgement(new Mapping(viewer.getAddress(), 1)), 0, 0);

    viewer.localEndpoint = Endpoint.fromIpv4(0x0a000002, 7_000);
    reporter.onAcknowledged(0, createAcknowledgement(null), 0, 33_000);

    assertThat(viewer.answeringEndpoint).isEqualTo(viewer.localEndpoint);
  }

  private static Acknowledgement createAcknowledgement(@Nullable Mapping mapping) {
    return new Acknowledgement(
        new Stamp(1, 0, 0), true, 4_000, 0, 0, 0, List.of(), List.of(), 0, mapping, 0);
  }
}
