/** TLS for transfers: each source has a self-signed certificate, whose key its viewers pin. */
package com.sowatch.source.tls;
