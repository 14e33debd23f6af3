// The published declarations import this file, so it must not refer to the agent.

export interface ShakaRequest {
  uris: string[];
  method: string;
  headers: Record<string, string>;
}

/** The parts of the `shaka` namespace that are used. */
export interface ShakaLibrary {
  net: {
    NetworkingEngine: { prototype: object; registerScheme(scheme: string, plugin: never): unknown };
    HttpFetchPlugin: { parse(...parameters: never[]): unknown };
  };
  util: {
    AbortableOperation: new (promise: Promise<never>, onAbort: () => Promise<unknown>) => unknown;
    Error: new (severity: number, category: number, code: number, ...details: unknown[]) => unknown;
  };
}

/** The parts of a `shaka.net.NetworkingEngine` that are used. */
export interface ShakaEngine {
  registerRequestFilter(filter: (type: number, request: ShakaRequest) => void): unknown;
  unregisterRequestFilter(filter: (type: number, request: ShakaRequest) => void): unknown;
}

/** The parts of a `shaka.Player` that are used. */
export interface ShakaPlayer {
  addEventListener(type: string, listener: (event: Event) => void): void;
  configure(path: string, value: boolean): unknown;
  getAssetUri(): string | null;
  getConfiguration(): { streaming: object };
  getMediaElement(): HTMLMediaElement | null;
  getNetworkingEngine(): ShakaEngine | null;
  unload(): Promise<unknown>;
}
