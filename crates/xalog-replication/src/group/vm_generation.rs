//! Detects that the virtual machine was restored from a memory snapshot.
//!
//! Linux keeps the ACPI generation ID to itself. It shows the equivalent counter of the VMClock device,
//! which a hypervisor changes before the restored machine runs.

use std::{fs::File, io, os::unix::fs::FileExt, path::Path};

pub const VM_CLOCK_PATH: &str = "/dev/vmclock0";
/// Of `vm_generation_counter` in `struct vmclock_abi`. The bytes are constant if the hypervisor lacks it.
const COUNTER_OFFSET: u64 = 104;

pub struct VmGeneration {
    device: File,
    initial_counter: [u8; 8],
}

fn read_counter(device: &File) -> io::Result<[u8; 8]> {
    let mut counter = [0; 8];
    device.read_exact_at(&mut counter, COUNTER_OFFSET).map(|()| counter)
}

impl VmGeneration {
    /// Returns `None` if the machine has no such device, or this process may not read it.
    pub fn open(path: &Path) -> Option<Self> {
        let read_device = |device| Ok(Self { initial_counter: read_counter(&device)?, device });
        let warn = |error: &io::Error| {
            if error.kind() != io::ErrorKind::NotFound {
                tracing::warn!(?path, %error, "a restored memory snapshot of this machine cannot be detected");
            }
        };
        File::open(path).and_then(read_device).inspect_err(warn).ok()
    }

    pub fn has_changed(&self) -> bool {
        read_counter(&self.device).is_ok_and(|counter| counter != self.initial_counter)
    }
}
