package com.sowatch.lab.network;

import com.sowatch.lab.workload.Routers;

/** Gives a viewer the logic of its kind: a browser, a protocol viewer, or the policy's. */
final class LogicSelector {
  private LogicSelector() {}

  static ViewerLogic createLogic(ViewerHost host, ViewerLogic.Context context, long localMs) {
    HostGroup group = host.group;
    Routers routers = group.world.geography().getRouters();
    if (!routers.isBrowser(host.peerId)) {
      return host.isProtocolViewer
          ? new ProtocolLogic(host, context, localMs)
          : group.logicFactory.createLogic(context, localMs);
    }
    if (group.world.scenario().protocolViewerShare() > 0 || !group.logicFactory.usesShards()) {
      throw new IllegalArgumentException(
          "browser_share is not 0; baselines and protocol viewers have no model of browsers");
    }
    context.recorder().setBrowserClass(routers.getBrowserClass(host.peerId));
    return new BrowserLogic(host, context, localMs);
  }
}
