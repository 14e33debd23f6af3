/** What a viewer needs to start a title: its manifest, its descriptor and a credential. */
package com.sowatch.protocol.content;
