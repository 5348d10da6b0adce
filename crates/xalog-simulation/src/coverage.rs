//! Counts the paths that runs reach, so that a clean result is known to cover them.

use std::{collections::BTreeMap, fmt, path::Path};

use xalog_platform::simulated_disk::{FaultEffect, InjectedFault};

/// Counts by category and name.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Coverage(BTreeMap<&'static str, BTreeMap<String, u64>>);

/// Names a file without its number.
pub fn classify_file(path: &Path) -> String {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    if name.ends_with(".torn") || (name.starts_with("head") && name.ends_with(".tmp")) {
        return "torn tail copy".into();
    }
    name.split(|character: char| !character.is_ascii_alphabetic())
        .filter(|word| word.len() > 2)
        .collect::<Vec<_>>()
        .join(".")
}

impl Coverage {
    pub fn add_count(&mut self, category: &'static str, name: &str, count: u64) {
        let counts = self.0.entry(category).or_default();
        match counts.get_mut(name) {
            Some(total) => *total += count,
            None => drop(counts.insert(name.into(), count)),
        }
    }

    pub fn add_fault(&mut self, fault: &InjectedFault) {
        let category = if fault.effect == FaultEffect::Crash { "crash in" } else { "error in" };
        self.add_count(category, &format!("{:?} {}", fault.kind, classify_file(&fault.path)), 1);
    }

    pub fn get_count(&self, category: &str, name: &str) -> u64 {
        self.0.get(category).and_then(|counts| counts.get(name)).copied().unwrap_or(0)
    }

    pub fn merge_counts(&mut self, other: &Self) {
        for (category, counts) in &other.0 {
            counts.iter().for_each(|(name, count)| self.add_count(category, name, *count));
        }
    }
}

impl fmt::Display for Coverage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (category, counts) in &self.0 {
            counts
                .iter()
                .try_for_each(|(name, count)| writeln!(formatter, "{count:>14}  {category}: {name}"))?;
        }
        Ok(())
    }
}
