/** What peers and servers share: tracker links, slot budgets and uploads. */
package com.sowatch.source;
