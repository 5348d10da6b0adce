//! Finds the `xalog` program that local nodes run.

use std::{
    env,
    path::{self, PathBuf},
};

use xalog_cli::exit_status::ExitStatus;

#[derive(clap::Args)]
pub struct XalogBinary {
    /// The program that local nodes run [default: xalog in the directory of xalog-harness]
    #[arg(long, global = true, value_name = "FILE")]
    xalog_binary: Option<PathBuf>,
}

impl XalogBinary {
    /// The result is absolute, so that no `PATH` lookup replaces it. A run on `--endpoints` needs no binary.
    pub fn find_path(&self) -> anyhow::Result<PathBuf> {
        let path = match &self.xalog_binary {
            Some(path) => path::absolute(path)?,
            None => env::current_exe()?.with_file_name("xalog"),
        };
        if !path.is_file() {
            let message = format!("{path:?} is not a file; set --xalog-binary to the xalog program");
            return Err(ExitStatus::InvalidArgument.with_message(message));
        }
        Ok(path)
    }
}
