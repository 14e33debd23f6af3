package com.sowatch.tracker.map;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.alto.NetworkMap;
import com.sowatch.alto.Pid;
import com.sowatch.alto.Prefix;
import com.sowatch.core.ShardPolicy;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class PolicyNamesTest {
  private static final ShardPolicy POLICY =
      new ShardPolicy(2, Set.of(), Set.of(), Set.of("a"), Set.of("a:1"));
  private static final Pid OTHER = createPid("b:1", "10.0.1.0/24");
  private static final NetworkMap MAP =
      new NetworkMap(List.of(createPid("a:1", "10.0.0.0/24"), OTHER));

  @Test
  void bothPartsOfASplitInherit() {
    ShardPolicy policy =
        applyMap(
            createPid("c:1", "10.0.0.0/25"),
            createPid("d:1", "10.0.0.128/25"),
            OTHER,
            createPid("e:1", "10.0.2.0/24"));

    assertThat(policy.serverOnlyIsps()).containsExactlyInAnyOrder("a", "c", "d");
    assertThat(policy.drainedGroupNames()).containsExactlyInAnyOrder("a:1", "c:1", "d:1");
  }

  @Test
  void mergeTurnsPeersOffButDrainsNoOtherServer() {
    ShardPolicy policy = applyMap(createPid("c:1", "10.0.0.0/23"));

    assertThat(policy.serverOnlyIsps()).containsExactlyInAnyOrder("a", "c");
    assertThat(policy.drainedGroupNames()).containsExactly("a:1");
  }

  @Test
  void existingNameAndUnmappedAddressesInheritNothing() {
    assertThat(applyMap(createPid("b:1", "10.0.0.0/23"))).isEqualTo(POLICY);
    assertThat(applyMap(OTHER)).isEqualTo(POLICY);
  }

  private static ShardPolicy applyMap(Pid... pids) {
    return PolicyNames.addNewNames(POLICY, MAP, new NetworkMap(List.of(pids)));
  }

  private static Pid createPid(String name, String prefix) {
    return Pid.of(name, List.of(Prefix.parse(prefix)));
  }
}
