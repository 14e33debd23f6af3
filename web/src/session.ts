import { createAgent, type AgentDescriptor, type Host } from "sowatch-agent";
import type { WebSettings } from "./account.js";
import { formatHex, hashBytes, type Bytes } from "./bytes.js";
import { PieceCache } from "./cache.js";
import type { Download } from "./download.js";
import { AgentDriver } from "./driver.js";
import type { SowatchError } from "./errors.js";
import type { Diagnostics, PieceRecord, Recorder } from "./events.js";
import { GatewayLink, type Greeting } from "./gateway.js";
import type { Grant } from "./grant.js";
import { Manifest } from "./manifest.js";
import { PieceMemory } from "./memory.js";
import type { Settings } from "./options.js";
import { OriginFetcher } from "./origin-fetcher.js";
import { Origins } from "./origins.js";
import type { Profile } from "./profile.js";
import { TitleReader } from "./reader.js";
import { Servers } from "./servers.js";
import { SourceConnection } from "./source-connection.js";
import { addAbortListener, sleep } from "./timers.js";
import { Transfers } from "./transfers.js";
import { fetchTreeHeader, Tree } from "./tree.js";
import { Uploader } from "./uploader.js";
import { canConnectToPeers, hasWebRtc } from "./webrtc.js";

const MAX_QUOTA_SHARE = 0.25;
const RECLASSIFY_INTERVAL_MS = 60_000;

export interface SessionParts {
  settings: Settings;
  webSettings: WebSettings;
  profile: Profile;
  grant: Grant;
  recorder: Recorder;
  /** Aborting it ends the session. The reason is a `SowatchError`. */
  lifetime: AbortController;
}

/** Connects one incarnation of the agent to the network and the storage. */
export class Session {
  readonly reader: TitleReader;
  private readonly driver: AgentDriver;
  private readonly memory: PieceMemory;
  private readonly cache: PieceCache;
  private readonly origins: Origins;
  private readonly transfers: Transfers;
  private readonly uploader: Uploader;
  private readonly gateway: GatewayLink;
  private greeting: Greeting = { address: "", stun_urls: [] };
  private classifiedAddress = "";

  /** Whether the NAT lets peers connect; undefined until it is classified. */
  private canConnect: boolean | undefined;

  /** Keeps the messages in order while one waits for its map version to be stored. */
  private receiving = Promise.resolve();

  private constructor(
    private readonly parts: SessionParts,
    readonly manifest: Manifest,
    servers: Servers,
    treeHeader: Promise<Bytes | undefined> | undefined,
  ) {
    const { settings, webSettings, profile, grant, recorder, lifetime } = parts;
    const driver = new AgentDriver(grant, lifetime);
    const tree = new Tree(servers, manifest, treeHeader, () => this.transfers.checkDownloads());
    const memory = new PieceMemory(manifest, tree);
    const cache = new PieceCache(grant.descriptor.title.id, manifest, memory, profile, driver);
    const fetcher = new OriginFetcher(lifetime.signal);
    const origins = new Origins(grant, manifest, servers, fetcher, settings.url);
    const transferParts = {
      manifest,
      tree,
      memory,
      cache,
      servers,
      origins,
      driver,
      recorder,
      grant,
    };
    grant.probeServers = () => servers.probeServers(manifest.getPieceCount());
    this.origins = origins;
    this.driver = driver;
    this.memory = memory;
    this.cache = cache;
    this.transfers = new Transfers(transferParts);
    this.reader = new TitleReader(transferParts, this.transfers, lifetime.signal);
    this.uploader = new Uploader(grant, cache, driver, recorder, () => this.updateSharing());
    this.gateway = new GatewayLink(webSettings.gateway_urls, {
      onConnected: (url, greeting) => {
        recorder.emitEvent("gateway", { url, isConnected: true });
        this.greeting = greeting;
        this.updateSharing();
      },
      onDisconnected: (url) => recorder.emitEvent("gateway", { url, isConnected: false }),
      onDatagram: (datagram) => {
        this.receiving = this.receiving.then(() => this.receiveDatagram(datagram));
      },
    });
  }

  static async open(parts: SessionParts): Promise<Session> {
    const { settings, webSettings, profile, grant, recorder, lifetime } = parts;
    const { descriptor } = grant;
    const { title, manifest_digest: manifestDigest } = descriptor;
    const servers = new Servers(grant, webSettings.server_url, settings.accountUrl);
    const isAuthentic = async (bytes: Bytes) =>
      formatHex(await hashBytes(bytes)) === manifestDigest;
    const encoding = servers.fetchMetadata("manifest", isAuthentic);
    const treeHeader = descriptor.tree && fetchTreeHeader(servers, descriptor);
    const opened = {
      id: title.id,
      manifestDigest,
      pieceBytes: title.piece_bytes,
      byteCount: Number(title.byte_count),
      openedEpochMs: Date.now(),
    };
    const [manifestBytes, cachedTitles] = await Promise.all([encoding, profile.openTitle(opened)]);
    lifetime.signal.throwIfAborted();
    const session = new Session(parts, new Manifest(manifestBytes), servers, treeHeader);
    session.startAgent();
    session.cache.digestsByTitleId.set(title.id, manifestDigest);
    session.driver.callAgent((agent) => {
      for (const { title: cached, pieces } of cachedTitles) {
        session.cache.digestsByTitleId.set(cached.id, cached.manifestDigest);
        agent.setPieceSizes(cached.id, cached.pieceBytes, cached.byteCount);
        pieces.forEach((piece) => agent.addPiece(cached.id, piece));
      }
    });
    recorder.emitEvent("join", {
      peerId: grant.credential.peerId,
      titleId: title.id,
      cachedPieceCount: cachedTitles.reduce((sum, { pieces }) => sum + pieces.length, 0),
    });
    return session;
  }

  /** A server's or an origin's refusal, until one of them supplies verified bytes. */
  get refusal(): SowatchError | undefined {
    return this.transfers.refusal;
  }

  /** Call when the sharing mode has changed. */
  updateSharing(): void {
    const { settings, profile, recorder } = this.parts;
    const usesPeers = settings.sharing !== "off" && hasWebRtc();
    if (usesPeers && this.greeting.address !== this.classifiedAddress) {
      this.classifiedAddress = this.greeting.address;
      void this.classifyNat(this.greeting);
    }
    const isOffering =
      settings.sharing === "full" && this.canConnect === true && profile.hasStorage;
    if (settings.sharing !== "full") {
      this.uploader.closeConnections();
    }
    const quotaBytes = Math.max(0, settings.uploadQuotaBytes - recorder.statistics.uploadedBytes);
    this.driver.callAgent((agent) =>
      agent.setSharing(
        usesPeers && this.canConnect !== false,
        isOffering ? settings.slotCount : 0,
        quotaBytes,
      ),
    );
  }

  getDiagnostics(): Diagnostics {
    const records = this.driver.queryAgent((agent) => agent.formatPieceRecords()) ?? "[]";
    return {
      peerId: this.parts.grant.credential.peerId,
      canConnectToPeers: this.canConnect ?? false,
      statistics: { ...this.parts.recorder.statistics },
      pieces: JSON.parse(records) as PieceRecord[],
    };
  }

  private startAgent(): void {
    const { settings, profile, grant, lifetime } = this.parts;
    const agent = createAgent(
      this.createHost(),
      {
        titleId: this.cache.titleId,
        byteCount: this.manifest.byteCount,
        pieceBytes: this.manifest.pieceBytes,
        pieceDurationMs: grant.descriptor.title.piece_duration_ms,
        tracks: this.manifest.tracks,
        seed: crypto.getRandomValues(new Int32Array(2)),
        isRestart: profile.isRestart,
        mapVersion: profile.mapVersion,
        cacheBytes: Math.min(settings.cacheBytes, profile.quotaBytes * MAX_QUOTA_SHARE),
      },
      convertDescriptor(grant),
    );
    agent.setStorageFailing(!profile.hasStorage);
    this.uploader.slotBitsPerSecond = agent.setUplinkRate(
      settings.uplinkBitsPerSecond,
      settings.slotCount,
    );
    grant.onRenewed = () => {
      void this.origins.updateSignatures();
      this.driver.callAgent((running) => running.applyDescriptor(convertDescriptor(grant)));
    };
    void this.origins.updateSignatures();
    this.driver.start(agent);
    this.updateSharing();
    this.gateway.connect();
    addAbortListener(lifetime.signal, () => this.close());
  }

  private close(): void {
    try {
      this.driver.leave();
    } finally {
      this.gateway.close();
      this.transfers.cancelDownloads();
      this.uploader.closeConnections();
      this.memory.notifyReaders();
    }
  }

  private createHost(): Host<Download, SourceConnection> {
    const { profile, grant, recorder, lifetime } = this.parts;
    const recordPiece = (piece: number, isLate: boolean) => {
      recorder.statistics.pieceCount++;
      recorder.statistics.latePieceCount += Number(isLate);
      recorder.emitEvent("piece", { piece, isLate });
    };
    return {
      memory: this.memory,
      readClockMs: () => performance.now(),
      sendDatagram: (tracker, plaintext) =>
        this.gateway.sendDatagram(
          tracker,
          grant.credential.sealDatagram(new Uint8Array(plaintext)),
        ),
      isMapVersionStored: (mapVersion) => profile.isMapVersionStored(mapVersion),
      startTransfer: (transfer, previous, connection) =>
        this.transfers.startDownload(transfer, previous, connection),
      openPath: (path) => new SourceConnection(path, this.driver, this.greeting, lifetime.signal),
      acceptOffer: (offer) => this.uploader.acceptOffer(offer, this.greeting),
      requestDescriptor: () => grant.requestDescriptor(),
      onAccessConfirmed: () => grant.recordConfirmation(),
      // Ending the session calls the agent.
      onTitleWithdrawn: () => queueMicrotask(() => grant.recordWithdrawal()),
      onStaleWithdrawal: (stateVersion) => grant.recordStaleWithdrawal(Number(stateVersion)),
      onRevoked: () => grant.recordRevocation(),
      onCredentialExpired: () => grant.requestCredential(),
      onPieceAccepted: recordPiece,
      onPieceMissed: (piece) => recordPiece(piece, true),
      onPieceEvicted: (titleId, piece) => profile.deletePiece(titleId, piece),
    };
  }

  private async receiveDatagram(datagram: Bytes): Promise<void> {
    const { grant, profile, recorder } = this.parts;
    const plaintext = grant
      .listCredentials()
      .map((credential) => credential.openDatagram(datagram))
      .find(Boolean);
    const message =
      plaintext && this.driver.queryAgent((agent) => agent.decodeMessage(new Int8Array(plaintext)));
    if (!message) {
      return;
    }
    const { mapVersion } = message;
    if (mapVersion !== "") {
      await profile.storeMapVersion(mapVersion);
      recorder.emitEvent("list", { mapVersion, sourceIds: message.listSourceIds() });
    }
    this.driver.callAgent((agent) => agent.onMessage(message));
  }

  /** A negative result may come from lost datagrams, so the test is then repeated. */
  private async classifyNat(greeting: Greeting): Promise<void> {
    const canConnect = await canConnectToPeers(greeting);
    if (greeting.address === this.classifiedAddress) {
      this.canConnect = canConnect;
      this.updateSharing();
    }
    if (!canConnect) {
      await sleep(RECLASSIFY_INTERVAL_MS);
      if (this.parts.grant.checkValidity() && !this.canConnect) {
        this.classifiedAddress = "";
        this.updateSharing();
      }
    }
  }
}

function convertDescriptor({ descriptor, credential }: Grant): AgentDescriptor {
  const { trackers, servers } = descriptor;
  return {
    accessPass: descriptor.access_pass,
    tokenLength: credential.token.length,
    routingVersion: String(trackers.routing_version),
    shardCount: trackers.shard_replicas.length,
    getReplicas: (shardId) => trackers.shard_replicas[shardId] ?? [],
    serverIds: servers.map((server) => String(server.server_id)),
    serverEndpoints: servers.map((server) => server.endpoint),
    originCount: descriptor.origins?.urls.length ?? 0,
    joinDelayMs: descriptor.join_delay_ms ?? 0,
  };
}
