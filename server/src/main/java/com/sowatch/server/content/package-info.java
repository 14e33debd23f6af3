/** The content directory: publishing titles into it, and serving them from it. */
package com.sowatch.server.content;
