# The fleet file

A model that tried the product as a new user needed an endpoint list of 1,919 characters and 80 properties for each JVM at 40 groups. It pasted every store ID by hand, and had to restart each JVM for a new store. `members` and `finalize-upgrade` took one group, and `status` printed 121 lines. Moving ranges and a standby both need one place that names the stores.

An option marked † was rejected by argument, and not built.

## Where the list lives

| Option | Verdict |
|---|---|
| A store that lists the others† | Every start depends on one store, also the start that should restore it. Its own ID must still be configured |
| DNS records† | They have no store ID, which is what exposes an empty disk |
| **A file** | Operators already distribute files, and a ConfigMap is one. It can be outdated, but the ID makes an outdated address an error and never another store's answer |

It is TOML, like the access rules: `toml_edit` in Rust, tomlj in Java, tomli in Python. tomlj 2 has its own copy of ANTLR, so Hibernate's version does not matter. tomli reports no position for a valid key, so after a violation the Python reader bisects the lines for the first prefix that has it. The three validators are separate code, and `proto/fleet-file-cases.toml` holds them to the same stores, lines and messages in 51 cases.

## Later releases

A generation, a standby and keyspaces will change what the file means. A `version` key† would make every reader refuse every newer file, or tempt a writer to leave it unchanged. Instead every unknown key is an error, which a misspelled key needs anyway. A file is then refused exactly when it uses something that the reader lacks, and the editor refuses it too. `generation` fits at the top, `keyspace` in a store, with the name as its default, and a standby has a file of its own with the same names and IDs.

## Reloads

The contents are polled twice a second. Notifications† miss the swap of a ConfigMap's directory link and a rename by an editor, unless each is a special case. Python reads the file when a client connects or a name is looked up, because a thread would have to survive `fork`.

The access rules apply only contents that two polls have read, since a valid prefix revokes access. Here a reload only adds stores and replaces addresses, and a store's table is invalid until its last required key is whole. So every prefix of a file is either refused or harmless, which a test checks at each length, and one poll suffices. That does not hold for a command that starts on a truncated file. A count or a checksum in the file† would detect that, and would break each edit by hand. It will also not hold for an optional key such as `keyspace` after the required ones, so that release needs the second poll.

| The file | Refuse the version | Apply the rest |
|---|---|---|
| Lacks a store | Every later change would be refused until a restart† | **Chosen** |
| Has another ID for a name | **Chosen** | The application would write to another store under the old name† |
| Has another name for an ID | **Chosen** | Two clients of one store, which the resolvers refuse as a possible copy† |

A new store reaches recovery, then the resolver, and only then can its name be looked up. Narayana's first registration shortens the backoff between a scan's passes, which assumes that the JVM has no transactions, so a later registration starts no scan. Atomikos checked all of a fleet's clients at each enlistment. That would have failed every transaction after a reload, so it checks the first ones, and a later store is refused at its first branch.

The Rust coordinator logs a store before its first branch, whenever it came. What its log cannot know is a store that was added after a copy of the log was taken. A start from that copy with a file from before the addition does not scan the store, and may release the siblings' outcomes. The manual therefore forbids starting on an older file.

The first version of the Rust client followed the file whenever its options had one. `status` and `backup` reuse a store's options for single members, which would then have reached the leader instead. A client now follows the file only if its endpoint is the one that the file had.

## Edits

An editor locks the file itself with `flock`, checks that the path still has that inode, and renames a new file over it. A lock file† would remain in users' directories, and a lock on the directory† needs a descriptor that is open for writing on NFS. Membership commands remove and add only their own addresses. Copying the leader's list† would undo a concurrent change, and replace the aliases through which clients may reach a group.

`init` adds a store before it serves, because only then is there no ID to paste. The cost is that an archiver which already has the file completes no round until the store answers.

## Checks

100 concurrent `init` commands on one missing file took 0.3 s and lost no store. Their 100 groups of three then ran as 300 processes of a debug build on eight cores. `status` printed 6 lines and `members` 4. The commands took 6 to 28 s there, and 1 s once a third of the members were killed. The nodes probably saturated those cores; that was not measured, and neither was a real fleet.

The loss of one host showed three faults of the first summary. It also listed each leader, for its failing follower, so the healthy host had as many members in need of attention as the dead one. `members` called a store degraded whose leader had no quorum. And 15 rows made 26 lines.

Of 25 variants of a file as people save it, the Python reader and the Rust editor each read 12 as the original: other line ends, spacing, comments and file names. The shared cases cover the encodings. The other variants were refused with their line: names that are not ASCII, lone carriage returns, a Markdown fence, a no-break space, and missing or empty values. None was misread. To the editor, an empty file is a new one.

## Python's batches

A fleet is loaded through the same clients, and Python's had one round trip for each call. These are the ranges of three alternating runs, in milliseconds, against one node on loopback, on eight cores of a busy machine. The puts include their commit.

| Rows | `put` each | `execute` | `get` each | `get_many` |
|---|---|---|---|---|
| 1 of 100 B | 6 to 10 | 5 to 6 | 1 to 2 | 1 to 4 |
| 10 of 100 B | 7 to 20 | 3 to 4 | 6 to 10 | 1 to 2 |
| 10,000 of 100 B | 7,400 to 8,600 | 76 to 88 | 7,300 to 8,700 | 79 to 90 |
| 100,000 of 100 B | | 1,100 to 1,250 | | 1,240 to 1,350 |
| 60 of 1 MiB | 320 to 490 | 740 to 810 | 190 to 270 | 210 to 350 |

A batch of large values is slower than single calls. It was not profiled; the batch copies each value once more, and into larger buffers.

## A model tester's run

All on real processes of a debug build, with mutual TLS unless it says otherwise.

| Check | Result |
|---|---|
| Two groups became eight under three JVMs, two of them with two-phase commits, beside an archiver and a resolver. One JVM was killed after each addition. Then all six voters of two groups were replaced | 11,605 acknowledged transactions, none lost or split. 22 failed, all on a group that was stopped on purpose. The archive stayed restorable until that stop. The checker reported a row that was deleted from its input |
| Three Spring JVMs died in a two-phase commit on a new store, restarted on the older file, and got the new one later | Two commits and one rollback, each whole. The new store's branches waited 130 s for Narayana's periodic scan |
| Six `replace-member` commands killed after 12 to 432 ms and repeated; concurrent additions and removals; a read-only file | The file matched the group after each, or the command printed the missing addresses |
| A single node moved under an archiver | It waits for `--accept-history-change`, which the manual now says. A group that restarts on wholly new addresses elects no leader |
| 24 variants of a file, through `members` and Java | Both read 18 as expected, and refused the same 6 with their line |
| Aliases and older variables | Three bugs: [the stop check](bugs/stop-check-misses-alias.md), [`register-stores`](bugs/register-stores-keeps-one-address.md) and [`XALOG_ENDPOINT`](bugs/fleet-variable-redirects-command.md) |

`status` and `members` on 100 groups without TLS took 1.1 to 7.4 s, of which the command used 0.25 to 0.43 s of CPU time. The 300 idle nodes kept their eight cores 72 to 82% busy, and held 6 GB in tmpfs. A wrong guess was that the kernel stalls the command while its table of descriptors grows: against 300 silent sockets it ended 0.1 s after its timeout. So the time is spent waiting for the nodes, but why some take seconds was not isolated.

A file that is truncated between two stores stays valid. A backup into a new directory took two of three stores and exited with 0; one into the previous directory was refused. A count in the file† would not detect an outdated copy, which has the same effect and is far more likely than a cut at one of the few valid bytes.

The slow batch of large values spent 0.4 s in page faults, because each copy of a 60 MiB request gets new pages. `execute` now splits a batch by the size of its values. These are four alternating runs of 60 puts of 1 MiB, on tmpfs without TLS:

| Values in a request | Batch, ms | Single puts, ms | The batch's page faults |
|---|---|---|---|
| All | 1,007 to 1,187 | 356 to 506 | 141,000 to 152,000 |
| 4 MiB | 679 to 965 | 418 to 653 | 73,000 to 78,000 |
| 2 MiB | 669 to 798 | 394 to 515 | 35,000 to 38,000 |
| **1 MiB** | 551 to 765 | 374 to 611 | 17,000 |

The batch is still slower than single puts, by 13 to 55%. Its remaining faults match its own copy of the values.
