package com.sowatch.alto.csv;

import com.sowatch.alto.Pid;
import com.sowatch.alto.Prefix;
import java.util.ArrayList;
import java.util.List;

/** The prefixes of one future PID. */
final class PrefixGroup {
  final String name;
  final List<Prefix> ipv4Prefixes = new ArrayList<>();
  final List<Prefix> ipv6Prefixes = new ArrayList<>();

  PrefixGroup(String name) {
    this.name = name;
  }

  Pid createPid() {
    return new Pid(name, ipv4Prefixes, ipv6Prefixes);
  }
}
