package com.sowatch.lab.scenario;

import com.sowatch.configuration.Default;
import com.sowatch.configuration.Range;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The viewers or the server clusters that an event targets: those that meet every condition.
 *
 * @param isps if not empty, ISP indexes
 * @param regions if not empty, metro indexes, which count up through the ISPs
 * @param title the id or published name of the title that a viewer watches or a cluster holds
 * @param share the probability with which each match is taken
 */
public record Selector(
    @Default("[]") List<Integer> isps,
    @Default("[]") List<Integer> regions,
    @Nullable String className,
    @Nullable String title,
    @Default("1") @Range(max = 1) double share) {
  public static final Selector ALL = new Selector(List.of(), List.of(), null, null, 1);
}
