//! Tokio catches a panic in a task, whereas the real process aborts.

use std::{cell::Cell, sync::Once};

use anyhow::{Result, ensure};

thread_local! {
    static HAS_PANICKED: Cell<bool> = const { Cell::new(false) };
}

/// Fails if anything on this thread panicked during `run`, even if the panic was caught.
pub fn catch_task_panics<T>(run: impl FnOnce() -> T) -> Result<T> {
    static HOOK_INSTALLATION: Once = Once::new();
    HOOK_INSTALLATION.call_once(|| {
        let print_panic = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |information| {
            HAS_PANICKED.set(true);
            print_panic(information);
        }));
    });
    HAS_PANICKED.set(false);
    let result = run();
    ensure!(!HAS_PANICKED.get(), "a task panicked");
    Ok(result)
}
