# Timeouts on the HTTP listeners

The timeouts remain; the server that this describes was [replaced](http-server.md).

The JDK's server reads TLS handshakes, headers and bodies with blocking calls and no timeout. Only the map routes guarded their bodies. A stalled client
holds a virtual thread, which is cheap, and one of the 4,096 connections that a listener allows, which is not.

| Option | Result |
|---|---|
| `sun.net.httpserver.maxReqTime` and `maxRspTime` | Rejected after reading `ServerImpl`: they are static, and limit the total time of a request with its body. Any value that frees a stalled connection soon also ends an 8 GiB upload or an update stream |
| An idle timeout for each read and write | One byte every 59 s would keep a connection forever |
| **60 s for the handshake and headers, then 60 s of waiting for each 64 KiB** | Chosen. The server's executor sets the first deadline, and `HttpExchange.setStreams` adds the others. Expiry interrupts the thread, which closes the channel |

Time that a handler spends between writes is not counted, so an update stream may be silent. `watch` has no timeout in effect: a paused player stops reading.

## Found on the way

- **Aborted requests leaked connections.** `HttpExchange.close` catches an `IOException` and closes the socket without telling the server, which keeps counting it
  against `maxConnections`. `HttpService` now closes the streams itself, so that the failure reaches the server. `SlowClientTest` aborts 4,097 requests.
- **The server keeps only 200 idle connections,** so by its source the 201st viewer on the HTTPS fallback paid a handshake for each exchange. The limit is now 2,048. Not measured.
- **The admin client had no timeout inside a response body,** so a tracker that paused after its headers blocked the caller forever.

**Wrong guess:** that the order of closing does not matter. The first version sent the response and then drained the request. A client that was refused before its
body was read sent its next request at once, the drain apparently pulled that TLS record into a buffer that the server does not check, and the connection waited 35 s
for its idle timeout. One of two runs of `HttpsExchangeTest` showed it. The request is now drained first, as `HttpExchange.close` does.
