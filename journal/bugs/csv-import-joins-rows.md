# A CSV import joins rows silently if a later quote closes a missing one

Status: open
Rank: 2
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

CSV import joins rows silently if a missing quote is closed by a later one at the end of a field, which is valid CSV. `psql --csv`'s `NULL` becomes an empty value. [journal/bugs/import-stray-quote.md](../../journal/bugs/import-stray-quote.md) (residual), [docs/import-and-export.md](../../docs/import-and-export.md).

Inferred by reading. No test.
