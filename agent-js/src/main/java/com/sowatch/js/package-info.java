/** A scenario that checks the logic after its compilation to JavaScript. */
package com.sowatch.js;
