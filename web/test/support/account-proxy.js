const FORWARDED_HEADERS = ["authorization", "range"];

/**
 * Stands between a page and the account service, under a path of the site. It drops the service's
 * `Cache-Control`, and the descriptor in a credential's response, so that pages ask for it.
 */
export class AccountProxy {
  /** The latest segment of each answered request's path, such as `descriptor`. */
  resources = [];

  /** The latest successful answer for each resource. */
  answersByResource = {};

  /** May return `{ status, headers, json }` to answer in place of the service. */
  findAnswer = () => undefined;

  /** Returns the descriptor for the page. */
  changeDescriptor = (descriptor) => descriptor;

  constructor({ site, cluster }) {
    const name = `account-${Object.keys(site.handlersByName).length}`;
    this.url = `${site.url}/${name}/`;
    site.handlersByName[name] = async (request, response) => {
      const url = new URL(request.url.slice(name.length + 1), cluster.accountUrl);
      const resource = url.pathname.split("/").pop();
      const answer = (await this.findAnswer(resource, url)) ?? (await this.forward(request, url));
      if (answer.status === 200) {
        this.answersByResource[resource] = answer;
      }
      response.writeHead(answer.status, answer.headers);
      response.end(answer.bytes ?? JSON.stringify(answer.json ?? {}));
      this.resources.push(resource);
      return true;
    };
  }

  countRequests(resource) {
    return this.resources.filter((each) => each === resource).length;
  }

  async forward({ method, headers }, url) {
    const forwarded = Object.entries(headers).filter(([name]) => FORWARDED_HEADERS.includes(name));
    const response = await fetch(url, { method, headers: forwarded });
    const { status, ok: isSuccess } = response;
    if (isSuccess && url.pathname === "/v1/credentials") {
      return { status, json: { ...(await response.json()), descriptor: undefined } };
    }
    if (isSuccess && url.pathname === "/v1/descriptor") {
      return { status, json: this.changeDescriptor(await response.json()) };
    }
    return { status, bytes: Buffer.from(await response.arrayBuffer()) };
  }
}

/** Runs in the page, which then reaches no web gateway, and so no tracker. */
export function blockGateways() {
  window.WebSocket = class extends WebSocket {
    constructor() {
      super(`ws://${location.host}/status/503`);
    }
  };
}
