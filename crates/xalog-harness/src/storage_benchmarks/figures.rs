//! The results of a scenario, printed as soon as each is known.

use std::{
    io::{self, Write},
    time::Duration,
};

use serde::Serialize;
use serde_json::Value;

use crate::bench::report::divide_rounded;

/// Named values in the order of their addition.
#[derive(Default)]
pub struct Figures(Vec<(&'static str, Value)>);

impl Figures {
    pub fn new(case: &str) -> Self {
        Self::default().add_value("case", case)
    }

    pub fn add_value(mut self, name: &'static str, value: impl Serialize) -> Self {
        self.0.push((name, serde_json::to_value(value).expect("figures are plain data")));
        self
    }

    pub fn add_figures(mut self, other: Self) -> Self {
        self.0.extend(other.0);
        self
    }

    /// One line of JSON, or one line of text for each value.
    pub fn print_figures(&self, is_json: bool) -> io::Result<()> {
        let mut output = io::stdout().lock();
        if is_json {
            let members: Vec<String> =
                self.0.iter().map(|(name, value)| format!("\"{name}\":{value}")).collect();
            return writeln!(output, "{{{}}}", members.join(","));
        }
        writeln!(output)?;
        self.0.iter().try_for_each(|(name, value)| writeln!(output, "{name:<34}{value}"))
    }
}

pub fn convert_to_mib(bytes: u64) -> f64 {
    (bytes as f64 / f64::from(1 << 20) * 10.0).round() / 10.0
}

pub fn convert_to_milliseconds(duration: Duration) -> f64 {
    (duration.as_secs_f64() * 1e4).round() / 10.0
}

pub fn compute_rate(count: u64, duration: Duration) -> f64 {
    divide_rounded(count as f64, duration.as_secs_f64())
}
