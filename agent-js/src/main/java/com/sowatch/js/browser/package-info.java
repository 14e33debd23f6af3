/** Binds the viewer's logic to the I/O in web/src. web/src/agent.d.ts declares the same types. */
package com.sowatch.js.browser;
