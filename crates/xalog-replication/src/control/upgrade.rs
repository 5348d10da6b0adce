//! Raising the store's active format, in two steps. `journal/rolling-upgrades.md` has the argument.
//!
//! 1. The leader stores a membership that requires the new format. No binary without it stores that membership, or
//!    starts on a directory that has it.
//! 2. Once no leader can be elected without that membership, the log gets the new format.

use super::{CommandError, Heartbeat, Machine, Membership, Phase};

impl Heartbeat {
    /// Returns why the sender cannot hold a copy of a store with `format`.
    pub(super) fn find_format_blocker(&self, format: u32) -> Option<String> {
        let Self { min_format, max_format, .. } = *self;
        (!(min_format..=max_format).contains(&format)).then(|| {
            format!(
                "its binary supports formats {min_format} to {max_format}, but the store has format {format}; see docs/upgrade.md"
            )
        })
    }
}

impl Machine {
    /// The format that the log has, or may be about to get.
    pub(super) fn get_required_format(&self) -> u32 {
        self.stored.membership.get_required_format().max(self.log.active_format).max(self.get_agreed_format())
    }

    /// A leader's log is to have at least this format. No later leader lacks it, so a late write is safe too.
    pub fn get_agreed_format(&self) -> u32 {
        if let Phase::Leader(leadership) = &self.phase { leadership.agreed_format } else { 0 }
    }

    fn set_agreed_format(&mut self, format: u32) {
        if let Phase::Leader(leadership) = &mut self.phase {
            leadership.agreed_format = leadership.agreed_format.max(format);
        }
    }

    /// `FORMAT_QUORUM`
    pub(super) fn advance_upgrade(&mut self) {
        let membership = &self.stored.membership;
        let format = membership.get_required_format();
        if format > self.get_agreed_format() && (membership.members.len() == 1 || self.is_membership_final())
        {
            self.set_agreed_format(format);
        }
    }

    /// Requires the newest format of any member's binary, and so refuses while the binaries differ.
    pub(super) fn plan_upgrade(&mut self) -> Result<Membership, CommandError> {
        let (own_heartbeat, membership) = (self.create_heartbeat(), self.stored.membership.clone());
        let mut heartbeats = Vec::new();
        for member in &membership.members {
            let address = &member.address;
            let heartbeat = if member.id == self.stored.id {
                Some(&own_heartbeat)
            } else {
                self.peers.find_responsive_at(address)
            };
            let Some(heartbeat) = heartbeat else {
                return Err(CommandError::Unavailable(format!(
                    "every member must answer, so start or remove {address}: {}",
                    self.peers.describe_silence(address)
                )));
            };
            heartbeats.push((address, heartbeat));
        }
        let format = heartbeats.iter().map(|(_, heartbeat)| heartbeat.max_format).fold(0, u32::max);
        if let Some((address, heartbeat)) =
            heartbeats.iter().find(|(_, heartbeat)| heartbeat.max_format < format)
        {
            return Err(CommandError::Refused(format!(
                "the binary of {address} supports formats up to {}, not format {format}; upgrade that member first",
                heartbeat.max_format
            )));
        }
        // A single node writes no state file. Its manifest alone excludes the previous binary.
        if membership.members.len() == 1 {
            self.set_agreed_format(format);
        } else if format > membership.get_required_format() {
            return Ok(Membership { required_format: format, ..membership });
        }
        Ok(membership)
    }
}
