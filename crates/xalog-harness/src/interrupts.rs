//! Finds the CPU that completes every request of a virtual disk with one queue.
//!
//! With dozens of logs on the disk, that CPU is the bottleneck, and a thread that runs on it delays
//! every sync. See `journal/shared-disk.md`.

use std::{fs, os::unix::fs::MetadataExt, path::Path};

use rustix::fs::{major, minor};

/// For the disk that holds `path`. `None` unless it is a virtio disk whose interrupts go to one CPU.
pub fn find_disk_interrupt_cpu(path: &Path) -> Option<usize> {
    let device = fs::metadata(path).ok()?.dev();
    let device_path = fs::canonicalize(format!("/sys/dev/block/{}:{}", major(device), minor(device))).ok()?;
    find_interrupt_cpu(&device_path, Path::new("/proc/irq"))
}

fn find_interrupt_cpu(device_path: &Path, irq_directory: &Path) -> Option<usize> {
    let device_name =
        device_path.iter().filter_map(|name| name.to_str()).rfind(|name| name.starts_with("virtio"))?;
    let find_irq = |queue_index: u32| {
        let mut irq_paths = fs::read_dir(irq_directory).ok()?.flatten().map(|entry| entry.path());
        irq_paths.find(|irq_path| irq_path.join(format!("{device_name}-req.{queue_index}")).exists())
    };
    let irq_path = find_irq(0).filter(|_| find_irq(1).is_none())?;
    fs::read_to_string(irq_path.join("effective_affinity_list")).ok()?.trim().parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_disk_with_one_queue_on_one_cpu_has_an_interrupt_cpu() {
        let directory = tempfile::tempdir().unwrap();
        let irqs = [
            ("virtio1-req.0", "31"),
            ("virtio2-req.0", "4"),
            ("virtio2-req.1", "5"),
            ("virtio3-req.0", "0-7"),
        ];
        for (irq_number, (queue_name, cpu_list)) in irqs.into_iter().enumerate() {
            let irq_path = directory.path().join(irq_number.to_string());
            fs::create_dir_all(irq_path.join(queue_name)).unwrap();
            fs::write(irq_path.join("effective_affinity_list"), format!("{cpu_list}\n")).unwrap();
        }
        let find_cpu = |device_name| {
            let device_path = format!("/sys/devices/platform/virtio-mmio.0/{device_name}/block/vda/vda1");
            find_interrupt_cpu(Path::new(&device_path), directory.path())
        };
        assert_eq!(["virtio1", "virtio2", "virtio3", "nvme0"].map(find_cpu), [Some(31), None, None, None]);
    }
}
