package com.sowatch.alto;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class NetworkMapTest {
  /** Few names and short prefixes make nesting, moves and duplicates frequent. */
  @Property(tries = 200)
  void changedMapEqualsOneBuiltAnew(@ForAll long seed) {
    var random = new Random(seed);
    NetworkMap map = NetworkMap.EMPTY;
    for (int step = 0; step < 20; step++) {
      List<Pid> pids = changePids(map, random);
      NetworkMap base = map;
      NetworkMap expected;
      try {
        expected = new NetworkMap(pids);
      } catch (AltoException e) {
        assertThatThrownBy(() -> base.withPids(pids)).hasMessage(e.getMessage());
        continue;
      }

      map = base.withPids(pids);

      assertThat(map.hasSameGroups(expected)).isTrue();
      Set<Prefix> retained = pids.stream().flatMap(Pid::streamPrefixes).collect(Collectors.toSet());
      assertThat(base.countPrefixesAbsentFrom(map))
          .isEqualTo(
              base.getPids().stream()
                  .flatMap(Pid::streamPrefixes)
                  .filter(prefix -> !retained.contains(prefix))
                  .count());
    }
  }

  private static List<Pid> changePids(NetworkMap map, Random random) {
    var pidsByName = new TreeMap<String, Pid>();
    map.getPids().forEach(pid -> pidsByName.put(pid.name(), pid));
    for (int count = random.nextInt(3); count >= 0; count--) {
      String name = "pid" + random.nextInt(6);
      List<Prefix> prefixes = new ArrayList<>();
      for (int index = random.nextInt(4); index > 0; index--) {
        int length = random.nextInt(6);
        prefixes.add(Prefix.fromIpv4(random.nextInt() & ~(-1 >>> length), length));
      }
      pidsByName.compute(name, (_, _) -> random.nextInt(4) == 0 ? null : Pid.of(name, prefixes));
    }
    return List.copyOf(pidsByName.values());
  }
}
