/** The certificate checks of every HTTPS client. */
package com.sowatch.protocol.tls;
