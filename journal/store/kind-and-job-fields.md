# An entry's kind and job are fields

**The problem.** A key's length or text said whether an entry was a page, a note, a mark or a queue's item. Quotas will need its job too, and that must not be one more form of key.

| Option | Verdict |
|---|---|
| Four bytes in every record | Every object pays, and a migration must move every record of a table that may be full |
| Both in an optional part of the record | Older items and pages would lack their kind, so no code could rely on it |
| **The kind in three spare bits of the seal, and the job in an optional part** | Chosen. A slot is migrated in one store, and job 0 takes no room |

Only the last was built. The first version left the job out of the seal's sum, which its test showed.

**Not done.** Requests still say the kind by the key's form, and one function turns that into the field. The job's field was never used, and [went again](job-limits.md).
