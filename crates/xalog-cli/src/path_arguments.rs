//! Refuses a URL in every argument that is a path. It would name a local directory such as `s3:`.

use std::path::PathBuf;

use clap::{
    Command,
    builder::{PathBufValueParser, TypedValueParser, ValueParser},
};

/// One slash suffices, because path libraries collapse `s3://bucket` to `s3:/bucket`.
fn check_local_path(path: PathBuf) -> Result<PathBuf, &'static str> {
    let is_scheme = |text: &str| {
        text.starts_with(|first: char| first.is_ascii_alphabetic())
            && text.chars().all(|character| character.is_ascii_alphanumeric() || "+-.".contains(character))
    };
    if path.to_string_lossy().trim_start().split_once(":/").is_some_and(|(prefix, _)| is_scheme(prefix)) {
        return Err("expected a local path, not a URL; start it with ./ if it is a path");
    }
    Ok(path)
}

/// Selects the arguments by their type, so that a new one needs no attribute.
pub fn refuse_urls(command: Command) -> Command {
    command.mut_subcommands(refuse_urls).mut_args(|argument| {
        if argument.get_value_parser().type_id() == ValueParser::path_buf().type_id() {
            argument.value_parser(PathBufValueParser::new().try_map(check_local_path))
        } else {
            argument
        }
    })
}
