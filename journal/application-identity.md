# An application is identified by its subjects

## The problem

Each store has its own rules, but resolvers, snapshots and restores must tell whether two stores' [owners](branch-owners.md) are one application. They compared names and `write` lists. Model testers showed both kinds of error: [equal labels joined two applications](bugs/equal-names-without-a-common-subject.md), and [different names](bugs/plan-compares-local-names.md) or [a moved subject](bugs/moved-subject-mismatches-its-sibling.md) separated one. Each patch for one kind [caused the other](bugs/equal-labels-roll-back-claimed-xids.md).

## The design

Only subjects mean the same on every store, and the manual of 0.3.0 already asks to group them alike. So each owner also logs checksums of its application's `subjects`, and of the entry that it matched. `ApplicationIdentity::is_same_application` joins two owners in these cases, without any rules file:

| Their applications had | Covers |
|---|---|
| Equal lists | Different names, a rename, and any later move or revocation |
| Each the other owner's entry | Different names, with further subjects on one store |
| One name, and one has the other owner's entry | A subject that was added or removed between the two |
| Each an entry that the other owner matches, and one name or no earlier application that does | Different entries for the same certificates |

A node also joins them if its current rules do. Names and `write` lists still tell a store which of its own applications succeeds a revoked subject.

| Option | Why it lost, by argument |
|---|---|
| An `id` in the rules | A file without it keeps both errors, and one copied from a template repeats it like a name |
| A common entry alone | A subject that moves would join its two applications |
| One name and any common entry | A third subject [joined two applications](bugs/common-entry-joins-equal-names.md) |
| The other's subject matches an entry, in one direction or under another name | A wide entry such as `{ O = "Acme" }` also matches the subjects of earlier applications |
| One checksum of the list | A claim from before a subject was added would not match that subject's vote |

## Cost

- A vote has 18 more bytes, and 8 for each entry up to 16. A longer list is represented by its 16 lowest checksums. [The entries of earlier applications](bugs/different-entries-separate-one-application.md) add up to 138 bytes.
- Two stores that list no common subject for an application look exactly like two stores with different applications of one name. Their bookings now wait for their manager or an operator. If a resolver is waiting, listing both subjects on both stores lets it finish.
- The same holds if one edit replaces a subject, and a dead process has voted on one store while only its successor has claimed the series on the other.
