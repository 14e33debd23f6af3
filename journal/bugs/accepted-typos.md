# accepted-typos: commands succeed on an operator's mistake

Status: fixed

Found by a model [testing inputs](../testing-inputs.md).

| Mistake | Now |
|---|---|
| `catalogue import` or `discard` with an unknown `--title` | Exits with 1. A title that the catalogue has is accepted, so an import can be repeated |
| A title named `(total)` or `(other)`, as rows of the savings report are | Refused, unless the catalogue has had that name |
| `title add-hashes` with a mistyped directory | Refused |

Two others are no bugs. `--print-config` opens no secret file, so that it works where the secrets are not; its help now says so, and a start names the missing file. A patch that removes an absent row gets the result that it asks for ([operator-1](operator-1.md)).

**Test.** `DivergedCatalogueTest.mistypedAndReservedNamesAreRefused`.
