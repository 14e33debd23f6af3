# unserved-replaced-title: `status` wrongly reports a playable title as unserved

Status: cannot happen

A lead from reading the code, examined by reading only. `status` names a title if only one that it replaced has no live server, although new viewers can play it.

That report is correct. The replaced title's viewers are promised to finish it, and cannot. Omitting it would let an operator stop its last server while `status` exits with 0. `title list` shows which names have a replaced title, and docs/observability.md now says that those count.
