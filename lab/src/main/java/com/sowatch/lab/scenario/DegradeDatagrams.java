package com.sowatch.lab.scenario;

import java.time.Duration;

/** Replaces the network's datagram faults for a while. */
public record DegradeDatagrams(Duration at, Duration duration, Network.Datagrams datagrams)
    implements TimelineEvent {}
