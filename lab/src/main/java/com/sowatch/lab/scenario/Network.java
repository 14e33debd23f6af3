package com.sowatch.lab.scenario;

import com.sowatch.configuration.Default;
import com.sowatch.configuration.Range;
import com.sowatch.launcher.RouterKind;
import java.time.Duration;
import java.util.stream.DoubleStream;

/**
 * ISPs, metros and groups. ISP 0 is the largest.
 *
 * @param ispZipf the exponent by which the other ISPs divide the remaining viewers
 * @param groupSizeSigma of the lognormal distribution of group sizes within an ISP
 * @param costJitter the largest relative deviation of a pair's cost from its tier
 * @param interIspMbit the capacity from each ISP to each other one; only bytes mode limits it
 * @param clockDrift the largest relative error of any host's clock rate
 */
public record Network(
    @Range(min = 1, max = 1_000) int isps,
    @Range(min = 0.001, max = 1) double largestIspShare,
    @Range(max = 10) double ispZipf,
    @Range(min = 1, max = 9_000) int groups,
    @Range(max = 5) double groupSizeSigma,
    @Range(min = 1) int groupsPerMetro,
    Costs costs,
    @Range(max = 0.9) double costJitter,
    RoundTrips roundTrips,
    Datagrams datagrams,
    @Default("{open: 1}") Reachability reachability,
    @Default("10000") @Range(min = 0.1) double interIspMbit,
    @Default("0.0001") @Range(max = 0.5) double clockDrift) {
  public Network {
    if (groups < isps) {
      throw new IllegalArgumentException("groups is " + groups + "; expected at least " + isps);
    }
  }

  /** The map cost between two groups, by what they share. */
  public record Costs(double sameGroup, double sameMetro, double sameIsp, double otherIsp) {}

  /** The round-trip time between two hosts, by what they share. */
  public record RoundTrips(
      @Range(max = 10) Duration sameGroup,
      @Range(max = 10) Duration sameMetro,
      @Range(max = 10) Duration sameIsp,
      @Range(max = 10) Duration otherIsp) {}

  /**
   * The faults of datagrams to and from trackers, in each direction.
   *
   * @param reordering the share that is delayed by up to {@code maxDelay}, as every duplicate is
   */
  public record Datagrams(
      @Default("0") @Range(max = 1) double loss,
      @Default("0") @Range(max = 1) double duplication,
      @Default("0") @Range(max = 1) double reordering,
      @Default("100ms") @Range(max = 600) Duration maxDelay) {}

  /**
   * The shares of viewers behind each {@link RouterKind}.
   *
   * @param failedPairShare the pairs of peers between which no packet passes
   * @param browserShare the viewers that are browsers, whatever their routers. Only sim mode has
   *     them
   */
  public record Reachability(
      @Default("0") @Range(max = 1) double open,
      @Default("0") @Range(max = 1) double independentMapping,
      @Default("0") @Range(max = 1) double acceptingInput,
      @Default("0") @Range(max = 1) double dependentMapping,
      @Default("0") @Range(max = 1) double udpBlocked,
      @Default("0") @Range(max = 1) double failedPairShare,
      @Default("0") @Range(max = 1) double browserShare) {
    public Reachability {
      Shares.checkSum(
          DoubleStream.of(open, independentMapping, acceptingInput, dependentMapping, udpBlocked));
    }

    public double getShare(RouterKind kind) {
      return switch (kind) {
        case OPEN -> open;
        case INDEPENDENT_MAPPING -> independentMapping;
        case ACCEPTING_INPUT -> acceptingInput;
        case DEPENDENT_MAPPING -> dependentMapping;
        case UDP_BLOCKED -> udpBlocked;
      };
    }
  }
}
