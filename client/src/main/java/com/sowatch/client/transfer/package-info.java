/** Downloads of pieces and manifests. Everything here runs on the viewer's event loop. */
package com.sowatch.client.transfer;
