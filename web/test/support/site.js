import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { extname, join } from "node:path";

const TYPES_BY_EXTENSION = { ".html": "text/html", ".js": "text/javascript" };

/**
 * Serves files with CORS and ranges, as a page's site or as a CDN. The first segment of a path
 * selects one of `directoriesByName`. `/status/N/` answers everything with the status N. A function
 * in `handlersByName` gets such a path's requests first, and returns whether it has taken them.
 */
export async function startSite(directoriesByName, host = "127.0.0.1") {
  const site = { requestedPaths: [], directoriesByName, handlersByName: {} };
  const server = createServer(async (request, response) => {
    const { pathname } = new URL(request.url, site.url);
    const [, name, ...segments] = pathname.split("/");
    site.requestedPaths.push(pathname);
    response.setHeader("Access-Control-Allow-Origin", "*");
    if (await site.handlersByName[name]?.(request, response)) {
      return;
    }
    if (name === "status") {
      response.writeHead(Number(segments[0])).end();
      return;
    }
    const directory = directoriesByName[name];
    const bytes =
      directory && (await readFile(join(directory, ...segments)).catch(() => undefined));
    if (!bytes) {
      response.writeHead(404).end();
      return;
    }
    const [, first, last] = /bytes=(\d+)-(\d*)/.exec(request.headers.range ?? "") ?? [];
    const start = Number(first ?? 0);
    const body = bytes.subarray(start, last ? Number(last) + 1 : undefined);
    response.writeHead(first ? 206 : 200, {
      "Content-Type": TYPES_BY_EXTENSION[extname(pathname)] ?? "application/octet-stream",
      "Content-Length": body.length,
      ...(first && {
        "Content-Range": `bytes ${start}-${start + body.length - 1}/${bytes.length}`,
      }),
    });
    response.end(body);
  });
  await once(server.listen(0, host), "listening");
  site.url = `http://${host}:${server.address().port}`;
  site.stop = () => server.close().closeAllConnections();
  return site;
}
