/** An HTTP server on Netty whose handlers block, and its TLS. */
package com.sowatch.http;
