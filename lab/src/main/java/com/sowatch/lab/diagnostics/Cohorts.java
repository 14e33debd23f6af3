package com.sowatch.lab.diagnostics;

import com.sowatch.lab.scenario.ArrivalEvent;
import com.sowatch.lab.scenario.MapEvent;
import com.sowatch.lab.scenario.Selector;
import com.sowatch.lab.scenario.ServerEvent;
import com.sowatch.lab.scenario.TimelineEvent;
import com.sowatch.lab.scenario.ViewerEvent;
import com.sowatch.lab.workload.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The sets of viewers that are counted apart. Each title is in one cohort: its own if an event
 * names it, or else its decade of popularity rank. Each ISP that an event names is another cohort.
 */
final class Cohorts {
  static final int NONE = -1;

  final List<String> names = new ArrayList<>();
  final int rankCohortCount;
  private final Map<Integer, Integer> titleCohorts = new HashMap<>();
  private final Map<Integer, Integer> ispCohorts = new HashMap<>();

  Cohorts(World world) {
    int titleCount = world.scenario().catalogue().titles();
    for (int first = 0; first < titleCount; first = Math.max(10, 10 * first)) {
      names.add("titles_" + first + "_to_" + (Math.min(titleCount, Math.max(10, 10 * first)) - 1));
    }
    rankCohortCount = names.size();
    for (TimelineEvent event : world.scenario().timeline()) {
      Selector selector =
          switch (event) {
            case ArrivalEvent.Join join -> join.select();
            case ViewerEvent viewerEvent -> viewerEvent.select();
            case ServerEvent serverEvent -> serverEvent.select();
            case MapEvent mapEvent -> mapEvent.select();
            default -> Selector.ALL;
          };
      addTitle(world, selector.title());
      if (event instanceof ViewerEvent.SwitchTitle change) {
        addTitle(world, change.title());
      } else if (event instanceof ServerEvent.MoveTitle move) {
        addTitle(world, move.title());
      }
      for (int isp : selector.isps()) {
        addCohort(ispCohorts, isp, "isp_" + isp);
      }
    }
  }

  int findTitleCohort(int titleId) {
    int decade = Math.min((int) Math.log10(Math.max(1, titleId)), rankCohortCount - 1);
    return titleCohorts.getOrDefault(titleId, decade);
  }

  int findIspCohort(int isp) {
    return ispCohorts.getOrDefault(isp, NONE);
  }

  boolean isIspCohort(int cohort) {
    return ispCohorts.containsValue(cohort);
  }

  private void addTitle(World world, @Nullable String title) {
    if (title != null) {
      addCohort(titleCohorts, world.titles().findTitle(title).id(), "title_" + title);
    }
  }

  private void addCohort(Map<Integer, Integer> cohorts, int key, String name) {
    if (cohorts.putIfAbsent(key, names.size()) == null) {
      names.add(name);
    }
  }
}
