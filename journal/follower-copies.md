# What a follower does with writes that the trackers lack

## The problem

Servers and account services (followers) returned every record that the trackers lacked, and the trackers merged it by wall clocks. The follower alone had holds by epoch, ambiguous ids, a restore timer, former ids and a 7-day retention of files.
Each was added for one find, and [history-8](bugs/history-8.md) proves that no rule can be right: a drill's deletion and a lost real one are the same bytes.

## The design

`CatalogueCopy` has the trackers' records verbatim. When they send a snapshot because they do not know the follower's position, each own record that the snapshot does not include becomes *diverged*. Such a record never changes. It is stored, enforced and reported until the trackers call it resolved.
`EffectiveRecords` computes what plays from both sets, and nothing of that is ever written back.

| Option | Result |
|---|---|
| Freeze the whole copy, and stop following | The first plan. The follower must still learn later withdrawals, so it needs a second copy, and a third after another loss. Copies of earlier releases have no position, so records must be compared anyway |
| Follow always, and keep a list of frozen copies | Not built. Each needs its own verdict, also for a follower that is two writes behind the imported one |
| Follow always, and keep the differing records | Chosen. It is also the earlier releases' file format: their `inactive_records` are diverged records, with no migration |

## Rules, and the case behind each

- **Files follow the trackers' records, and delivery follows both sets.** A diverged deletion stops a title and removes no file.
- **No server deletes or replaces a file while any follower has diverged.** The trackers' deletion may concern a title that the other history still needs. Copying a missing title goes on.
- **A withdrawal binds the name.** Otherwise a rollback followed by `publish --replace` would undo it, and a withdrawal after a rollback would miss the lost successor. My first rule also applied a backup's withdrawal that the lost history had ended by deleting the title, and so stopped the name's next title. Write ids prove that order, so such a withdrawal now stops only its own id.
- **If both histories have a current title of a name, the trackers' is the later one,** since a lost write that knew of it would have replaced it. I first compared versions, which fails because a name's first title has version 0.
- **A lost successor takes its name only once a server has had it,** as without a loss. Asking for it by id at once stopped a name whose replacement was only staged.
- **A deletion binds the name in one direction only.** The trackers' deletion stops older diverged titles of its name. The reverse rule would stop a title that the operator has just published on the restored trackers, since a name's first title has version 0.
- **An id can name two titles.** A server picks the record by its file's digest, and an account service by the name. The server reports the id only if the trackers' title is that content or they have none.
- **A resolved record is dropped only after one more poll.** An import can commit between a poll and its report. Dropping the record at once let a withdrawn title play until the next poll.
- **A report takes at most 2,000 records between two polls,** so that 40,000 lost titles delay no withdrawal. It is repeated whenever the trackers say that nothing has diverged, and at intervals, since a rollback can lose it without changing the position.
- **Versions never lift a diverged refusal,** in the datagram fallback or in an account service's [probe](bugs/probe-5.md).
- **A follower stays ready.** Failing `/readyz` would take it from viewers exactly when it may be the only one with a title.
- **An unreadable copy is renamed, not overwritten.** It may be the only one of a lost write.

## Files

A title that is not imported leaves a file under an id that trackers may assign again. Left there, it blocks `publish` and still answers old passes, so it is renamed to `.discarded`. The list of such titles is stored with the removal of the record, so a crash in between loses nothing.
Renaming every file that no record names was rejected: `publish` and `rsync` put files there before a poll brings their records.

One rule replaces the former ids of renumbered titles: a title without a file takes an unused file with its digest. That covers dc6fd203's renumbering on a server that was down, its `.deleted` and `.quarantined` files, and a discarded title that is published again, which the other servers then need not copy.
It also applies during a divergence if the title's path is free. My first version waited for the decision, and on dc6fd203's frozen data one conflicting title kept two renumbered ones out of service.
A file that another cluster's record names is left alone, since a deletion here would destroy it.

## Limits

- Trackers and peers do not enforce a diverged deletion, or a withdrawal that [must be a drill's](bugs/reported-withdrawal.md). An account service that never saw it issues passes; servers that saw it refuse them, but peers with cached pieces do not.
- An account service finds the servers of a diverged title whose id was reused only in its stored locations.

## Tests

`DivergedRecordsTest` replaces `ReturnedRecordsTest`, with the same faults: drills, lost withdrawals and deletions, removed keys, reused ids, repeated losses and stale trackers. When the follower was changed to drop what a snapshot lacks, 20 of the 46 cases there, in `TitleSynchronizerTest` and in `LocationOutageTest` failed.
`followers_serve_both_histories` runs an import, a discard and a reused id on real processes. The second poll, the pause of deletions and the rule for versions each have a test that failed without them.

## The resulting behavior

Servers and account services each store a copy of the catalogue. After a restore, a forced recovery or a rollback of the trackers' disks, a copy can have writes that the trackers lack.
The catalogue has then *diverged*. The process reports those records to the trackers, logs an error, counts them in the metric `diverged_records`, and adds `"catalogue": "diverged"` to `/healthz`. It stays ready.
Nothing is merged until you [import or discard](../docs/runbook.md#diverged-catalogue) them.

| | Until you decide | Afterwards |
|---|---|---|
| Titles | Those of both histories play. A name with a title in each gives the one that was written last | The trackers' catalogue applies. Viewers of any other title stop |
| Withdrawals and deletions | A lost withdrawal binds all. A deletion, or a drill's withdrawal, binds only the processes that have it, and `status` names the others | An import keeps them all. A discard ends those that only the copies had |
| Files | No server deletes or replaces one | The file of a title that was not imported, or that the import deleted or replaced, becomes `ID.title.DIGEST.discarded`. Publish it again, or remove it |

A copy applies only to its own `cluster_id`, so give a drill or a staging cluster another one. Otherwise a server that moves from there to production makes production's catalogue diverge.

Trackers import only records that a key in their ring has signed. Copies get new signatures within 5 s of `keys activate` on account services, and on servers within a further 15 ms for each title.

Withdrawals:

Within 60 s, trackers, servers, peers and the SDK's own cache stop delivering the title, if they can reach a tracker or the account
service. Those that cannot stop when the viewer's access pass expires, within an hour. An account service that reaches no tracker asks the title's servers,
and believes the one with the latest record. If none knows of the withdrawal, it goes on issuing passes, so `withdraw-title` and `status` name every server and account service that has not confirmed one. Stop or reconnect those.
A server whose credential is rejected asks the admin API with its access keys. One without a current answer from that API asks the datagram ports. It keeps their addresses and the results in `.withdrawals-ID.gz` in its [state directory](../docs/delivery.md#state-directory), or else in its content directory.

Servers and account services judge expiries by the median of the trackers' clocks, so their own may be wrong. They use their own only until a tracker has answered.

The account services share each shard's join rate by their demand, through `POST /v1/join-rates`.
It locates every title within 30 s of publication, and again for each request, up to 200 times
a second for one title. Beyond that rate, and while the trackers do not answer, it issues
descriptors from the last result, whose servers may be far from the viewer. It refreshes up to 20 results a second in the background.
A result that is over 1 s old ends with up to 64 servers that only earlier results named, which may be drained.
Trackers name no server of a title once all have been silent for 270 s, so the last result also lasts through an outage of their UDP port. After an undone withdrawal, that result is used again if the trackers name no server for 7 s.

The catalogue and up to 64 servers for each title and address family survive a restart, in `.catalogue-ADDRESS.gz` and `.locations-ADDRESS.gz` in its state directory.

The operator's side:

Until you decide, viewers keep playing and no file is deleted. `publish`, `title delete` and `withdraw-title --undo` are refused. `withdraw-title` works. A title that only a server knows then enters the catalogue, withdrawn.
A lost withdrawal binds everywhere once it is reported. A deletion binds only the processes that have it. So does a withdrawal that is later than the trackers' last restore, recovery or joint restart, since it must be a drill's. `status` names the other processes, and `withdraw-title` stops them.

| Since the loss, the name has | `import` |
|---|---|
| No other write, and fewer than 16 lost ones | Adopts its publications, replacements, withdrawals, undos and deletions |
| A write on the trackers, or in another lost history | Keeps the trackers' title, withdraws it if either side did, and prints the rest, with the commands to repeat. Whether to delete or undo is left to you |
| An id that now names another title, or a record that a removed key signed | The same |

Neither command destroys a file. If a title is not adopted, or an import deletes or replaces it, servers rename its file to `ID.title.DIGEST.discarded`: within a few seconds, or when a replaced title expires. Publish that file again, or delete it.
After all trackers have restarted, their disks may lack a discard. `import` then skips a report until a follower repeats it, or until you select it with `--follower`.
Reporting 40,000 titles takes most of a minute, so repeat the command until `status` keeps exiting with 0.
A server that returns later needs no second decision, unless it has further writes. For one that cannot run, use `sowatch catalogue import CONTENT_DIRECTORY/.catalogue-ID.gz`.
