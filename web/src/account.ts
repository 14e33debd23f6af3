import { isRefusal, SowatchError } from "./errors.js";
import type { Settings } from "./options.js";
import { limitWait, startTimer } from "./timers.js";

/** JSON has an i64 as a decimal string or as a number. */
type Long = string | number;

/** See docs/pieces.md. */
export interface Descriptor {
  title: { id: number; byte_count: Long; piece_bytes: number; piece_duration_ms: number };
  manifest_digest: string;
  trackers: { routing_version: Long; shard_replicas: string[][] };
  servers: { server_id: Long; endpoint: string }[];
  access_pass: string;
  join_delay_ms?: number;
  state_version?: Long;
  tree?: { digest: string; header_bytes: number };
  origins?: {
    urls: string[];
    allowed_hosts: string[];
    signature_tag: string;
    metadata_url: string;
  };
}

export interface WebSettings {
  gateway_urls: string[];
  server_url: string;
}

export interface CredentialGrant {
  credential: string;
  validity_seconds: number;
  descriptor?: Descriptor;
}

/** `isStale` means that no tracker has recently confirmed the service's catalogue. */
export interface AccountResponse<Body> {
  body: Body;
  isStale: boolean;
}

/** The service has rejected the JWT, and also the one that replaced it. */
export class LoginError extends SowatchError {}

/** A 401 or 410 from a service that may have missed a key rotation or an undo. */
export class StaleError extends SowatchError {}

const REQUEST_TIMEOUT_MS = 10_000;
const TOKEN_TIMEOUT_MS = 5_000;

/** A request without a token is refused, and the user may be signing in. */
const FIRST_TOKEN_TIMEOUT_MS = 600_000;

export class AccountClient {
  private token: string | undefined;

  constructor(private readonly settings: Settings) {}

  async fetchWebSettings(): Promise<WebSettings> {
    return (await readResponse<WebSettings>(await this.sendRequest("v1/web-settings", {}))).body;
  }

  /** The previous credential keeps the peer id. */
  fetchCredential(
    previous: string | undefined,
    includesDescriptor: boolean,
    opened?: Descriptor,
  ): Promise<AccountResponse<CredentialGrant>> {
    const query = includesDescriptor ? `?${this.formatQuery(opened)}` : "";
    return this.callService("POST", `v1/credentials${query}`, previous);
  }

  fetchDescriptor(credential: string, opened?: Descriptor): Promise<AccountResponse<Descriptor>> {
    return this.callService("GET", `v1/descriptor?${this.formatQuery(opened)}`, credential);
  }

  /**
   * An open title is selected by its id, since another encode may have taken the name. Its digest
   * proves the earlier grant, so that a withdrawal is also told without a valid login.
   */
  private formatQuery(opened: Descriptor | undefined): string {
    const idQuery = opened ? `&id=${opened.title.id}&digest=${opened.manifest_digest}` : "";
    return `title=${encodeURIComponent(this.settings.title)}${idQuery}`;
  }

  private async callService<Body>(
    method: string,
    path: string,
    credential: string | undefined,
    isTokenRejected = false,
  ): Promise<AccountResponse<Body>> {
    await this.updateToken(isTokenRejected);
    const headers = {
      ...(credential === undefined ? {} : { Authorization: `Bearer ${credential}` }),
      ...(this.token === undefined ? {} : { "Sowatch-Login": this.token }),
    };
    // A browser would keep a 410 without an expiry, and so beyond an undo.
    const cache = method === "GET" ? "no-store" : "default";
    try {
      return await readResponse<Body>(await this.sendRequest(path, { method, headers, cache }));
    } catch (error) {
      if (error instanceof LoginError && !isTokenRejected && this.settings.getToken) {
        return this.callService(method, path, credential, true);
      }
      throw error;
    }
  }

  /** During an outage of the login provider, the service accepts the previous token. */
  private async updateToken(isRejected: boolean): Promise<void> {
    const { getToken } = this.settings;
    if (getToken) {
      const update = async () => (this.token = (await getToken(isRejected)) || this.token);
      const timeoutMs = this.token ? TOKEN_TIMEOUT_MS : FIRST_TOKEN_TIMEOUT_MS;
      await limitWait(update(), timeoutMs).catch(() => undefined);
    }
  }

  private async sendRequest(path: string, request: RequestInit): Promise<Response> {
    const controller = new AbortController();
    startTimer(() => controller.abort(), REQUEST_TIMEOUT_MS);
    const url = new URL(path, this.settings.accountUrl);
    try {
      return await fetch(url, { ...request, signal: controller.signal });
    } catch (error) {
      const message = `cannot reach the account service at ${url.origin}: ${String(error)}`;
      throw new SowatchError("unavailable", message);
    }
  }
}

async function readResponse<Body>(response: Response): Promise<AccountResponse<Body>> {
  const { status } = response;
  const isStale = response.headers.has("Sowatch-Stale");
  if (response.ok) {
    return { body: (await response.json()) as Body, isStale };
  }
  const body = (await response.json().catch(() => null)) as {
    error?: string;
    code?: string;
  } | null;
  const message = `the account service answered ${status}: ${body?.error ?? response.statusText}`;
  if (status === 401 && body?.code === "login_rejected") {
    throw new LoginError("refused", message, status);
  }
  if (body?.code === "title_deleted") {
    throw new SowatchError("refused", message, 410);
  }
  if (isStale && (status === 401 || status === 410)) {
    throw new StaleError("refused", message, status);
  }
  throw new SowatchError(isRefusal(status) ? "refused" : "unavailable", message, status);
}
