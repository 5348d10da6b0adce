//! The operating system's services behind traits, so that tests can substitute simulated ones:
//! files, threads and time. Also thread priorities and cache prefetching.

pub mod descriptor_wait;
pub mod file_system;
mod lock_checking_file_system;
mod page_admission;
mod page_loader;
pub mod parallel;
pub mod prefetch;
mod random_access_file;
pub mod scheduler;
#[cfg(feature = "simulation")]
pub mod simulated_disk;
#[cfg(feature = "simulation")]
pub mod simulated_scheduler;
pub mod task_group;
pub mod thread_priority;

pub use scheduler::Environment;
