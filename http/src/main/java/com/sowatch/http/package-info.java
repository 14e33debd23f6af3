/** A blocking HTTP server for administrative traffic, and its TLS. */
package com.sowatch.http;
