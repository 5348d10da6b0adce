# Outcome retention without trusting the wall clock

## Problem

An outcome expired when its timestamp was below `now - retention`. With `--outcome-retention 30d`, a step of a year made a committed branch
unknown at once, and a rollback of it then succeeded. The reverse is as bad: a machine that boots with an old date stamps its decisions with it,
and they expire when NTP corrects the clock. All four tests in `crates/xalog-engine/tests/engine/retention.rs` fail with that rule put back.

## Options

These were compared by reasoning; only the last was built.

| Option | Result |
|---|---|
| Read the wall clock at startup, then add monotonic time | A step across a restart cannot be told from downtime, and a boot is when clocks are wrong |
| Credit at most an hour for each restart | A crash loop shortens the retention without bound |
| Stamp and expire by one persistent clock that counts uptime | It falls behind for good with each downtime, so `dump` shows wrong times. The wall-clock stamps of existing stores cannot be compared with it |
| Keep a list of (wall clock, uptime) samples | Safe, but the list needs thinning, and a backward step between two samples still needs a floor under the stamps |
| **Two offsets from the uptime** | One is that floor. The other governs expiry, and follows the first after a whole retention period of uptime |

The state is four numbers in a manifest property. Records and checkpoints keep their format, a rebuild keeps the state, and mirrors and backups get it with
the manifest. It is saved every 10 minutes, or 16 times in a retention period if that is more often, but at most once a second. An upgraded store also saves it whenever its uptime has [grown by an eighth](bugs/young-upgraded-group-leaves-orphans.md).

## Costs

- Downtime does not count. That suits the purpose, since a manager cannot resend a decision to a node that is down.
- A store without the property expires nothing during its first retention period, so it may hold twice as many outcomes, once. Trusting the wall clock at
  that one start would reopen the fault for every mirror that is promoted before it has the property.
- A node that never runs for one save interval never expires an outcome.
- If a period ends while the clock is wrongly ahead, the floor keeps that error, and `dump` shows later decisions with it. Lowering the floor looked safe, but
  is not: a mirror with the older, higher offsets would expire the outcomes that were stamped after the correction.

The clock runs without `--outcome-retention` too. Otherwise the runbook's remedy for a volume full of outcomes, a restart with that flag, would take a period to act.

## Tests that changed

The simulation and `space.rs` made outcomes expire by stepping the wall clock, which was the fault itself. They now advance monotonic time, with the same assertions.
