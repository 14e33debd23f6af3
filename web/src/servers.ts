import { joinBytes, type Bytes } from "./bytes.js";
import { convertError, isRefusal, SowatchError } from "./errors.js";
import type { Grant } from "./grant.js";
import { limitWait, startTimer } from "./timers.js";

/** The next host is asked too after this long without a response. */
const HEDGE_DELAY_MS = 700;

const SILENCE_TIMEOUT_MS = 8_000;

/** A stored refusal or a damaged copy would be the answer to every retry. */
export const UNCACHED_REQUEST = { credentials: "omit", cache: "no-store" } as const;

const MAX_PROBE_COUNT = 8;
const PROBE_TIMEOUT_MS = 4_000;

/** A server's record of the title. See docs/pieces.md. */
export interface TitleStatus {
  isWithdrawn: boolean;
  /** 0 if it cannot be compared with others. */
  version: number;
  /** The time since a tracker confirmed the server's catalogue. */
  ageMs: number;
}

/** Locates a title's pieces and metadata on the servers and the account service. */
export class Servers {
  /** The endpoint that last supplied metadata. */
  private preferredEndpoint: string | undefined;

  constructor(
    private readonly grant: Grant,
    private readonly urlTemplate: string,
    private readonly accountUrl: string,
  ) {}

  /** An empty `ticket` takes the direct path. */
  formatUrl(serverId: string, endpoint: string, resource: string, ticket = ""): string {
    const { title, access_pass: pass } = this.grant.descriptor;
    const colonIndex = endpoint.lastIndexOf(":");
    const address = endpoint.slice(0, colonIndex);
    const baseUrl = this.urlTemplate
      .replace(/\{id\}/g, serverId)
      .replace(/\{port\}/g, endpoint.slice(colonIndex + 1))
      .replace(/\{address\}/g, address)
      .replace(/\{label\}/g, address.replace(/[[\]]/g, "").replace(/[.:]/g, "-"));
    const query = ticket === "" ? `pass=${pass}` : `ticket=${ticket}`;
    return `${baseUrl}v1/titles/${title.id}/${resource}?${query}`;
  }

  /** Returns the account service's URL for `resource`, which only a title with origins has. */
  formatMetadataUrl(resource: string): string | undefined {
    const { origins, access_pass: pass } = this.grant.descriptor;
    const url = origins && new URL(resource, new URL(origins.metadata_url, this.accountUrl));
    url?.searchParams.set("pass", pass);
    return url?.href;
  }

  /** Asks the first servers for the piece after the title's last, which takes no slot. */
  async probeServers(pieceCount: number): Promise<TitleStatus[]> {
    const controller = new AbortController();
    const statuses: TitleStatus[] = [];
    const requests = this.grant.descriptor.servers
      .slice(0, MAX_PROBE_COUNT)
      .map(async ({ server_id: id, endpoint }) => {
        const url = this.formatUrl(String(id), endpoint, `pieces/${pieceCount}`);
        const { status, headers } = await fetch(url, {
          ...UNCACHED_REQUEST,
          signal: controller.signal,
        });
        const version = Number(headers.get("Sowatch-Title-Version"));
        const ageMs = 1_000 * Number(headers.get("Sowatch-Catalogue-Age") ?? Infinity);
        if (status === 410 || (status === 404 && version > 0)) {
          statuses.push({ isWithdrawn: status === 410, version, ageMs });
        }
      });
    await limitWait(Promise.allSettled(requests), PROBE_TIMEOUT_MS);
    controller.abort();
    return statuses;
  }

  /** Returns `resource` from the first host whose copy `isAuthentic` accepts. */
  fetchMetadata(
    resource: string,
    isAuthentic: (bytes: Bytes) => Promise<boolean>,
    range?: { offset: number; length: number },
  ): Promise<Bytes> {
    const hosts = this.listHosts(resource);
    const headers: HeadersInit = range ? formatRange(range.offset, range.length) : {};
    const controller = new AbortController();
    return new Promise<Bytes>((resolve, reject) => {
      let failure = new SowatchError("unavailable", "the descriptor names no server");
      let runningCount = 0;
      const askNextHost = () => {
        const host = controller.signal.aborted ? undefined : hosts.shift();
        if (!host) {
          if (runningCount === 0) {
            reject(failure);
          }
          return;
        }
        runningCount++;
        const cancelHedge = startTimer(askNextHost, HEDGE_DELAY_MS);
        fetchBytes(host.url, { ...UNCACHED_REQUEST, headers }, controller.signal, cancelHedge)
          .then(async (bytes) => {
            if (!(await isAuthentic(bytes))) {
              throw new SowatchError("unavailable", `the ${resource} does not match its hash`);
            }
            this.preferredEndpoint = host.endpoint;
            resolve(bytes);
          })
          .catch((error: unknown) => {
            failure = failure.code === "refused" ? failure : convertError(error);
            runningCount--;
            cancelHedge();
            askNextHost();
          });
      };
      askNextHost();
    }).finally(() => controller.abort());
  }

  private listHosts(resource: string): { endpoint: string; url: string }[] {
    const hosts = this.grant.descriptor.servers.map(({ server_id: id, endpoint }) => ({
      endpoint,
      url: this.formatUrl(String(id), endpoint, resource),
    }));
    const metadataUrl = this.formatMetadataUrl(resource);
    if (metadataUrl !== undefined) {
      hosts.push({ endpoint: this.accountUrl, url: metadataUrl });
    }
    const rankHost = (host: { endpoint: string }) =>
      Number(host.endpoint !== this.preferredEndpoint);
    return hosts.sort((first, second) => rankHost(first) - rankHost(second));
  }
}

/** This form needs no preflight. */
export function formatRange(offset: number, length: number): { Range: string } {
  return { Range: `bytes=${offset}-${offset + length - 1}` };
}

export async function readBody(response: Response, onChunk: (chunk: Bytes) => void): Promise<void> {
  const reader = response.body?.getReader();
  for (let result = await reader?.read(); result?.value; result = await reader?.read()) {
    onChunk(result.value);
  }
}

/** Fails after `SILENCE_TIMEOUT_MS` without a byte. */
export async function fetchBytes(
  url: string,
  request: RequestInit,
  signal?: AbortSignal,
  onResponse?: () => void,
): Promise<Bytes> {
  const controller = new AbortController();
  const abortRequest = () => controller.abort();
  signal?.addEventListener("abort", abortRequest);
  let cancelTimeout = startTimer(abortRequest, SILENCE_TIMEOUT_MS);
  const response = await fetch(url, { ...request, signal: controller.signal });
  onResponse?.();
  const { status } = response;
  if (!response.ok) {
    const message = `${new URL(url).origin} answered ${status}`;
    throw new SowatchError(isRefusal(status) ? "refused" : "unavailable", message, status);
  }
  const chunks: Bytes[] = [];
  await readBody(response, (chunk) => {
    chunks.push(chunk);
    cancelTimeout();
    cancelTimeout = startTimer(abortRequest, SILENCE_TIMEOUT_MS);
  });
  return joinBytes(...chunks);
}
