/** What is compiled to JavaScript. For now that is a scenario that checks the compiled logic. */
package com.sowatch.js;
