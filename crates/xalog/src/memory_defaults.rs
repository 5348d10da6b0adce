//! A node's memory settings, from the memory of its machine or its control group.
//!
//! Only the filters may take a large share, and they take what the store needs. So several nodes with the defaults
//! can share a machine.

use std::{fs, path::Path};

use xalog_engine::EngineOptions;

const CACHE_DIVISOR: u64 = 8;
const FILTER_DIVISOR: u64 = 2;
const BRANCH_MEMORY_DIVISOR: u64 = 4;
const MIN_BRANCH_MEMORY_BYTES: u64 = 64 << 20;
/// Below this, the filters get half of their share, because the memtables and the threads need a fixed amount.
const MIN_LARGE_MEMORY_BYTES: u64 = 4 << 30;

/// The lowest limit of the process's control group and its ancestors, or the machine's memory. `root` is `/`.
fn read_memory_limit(root: &Path) -> Option<u64> {
    let read_file = |path: &Path| fs::read_to_string(root.join(path)).unwrap_or_default();
    let statistics = read_file("proc/meminfo".as_ref());
    let total_kib = statistics.split_whitespace().skip_while(|word| *word != "MemTotal:").nth(1);
    let mut limits = Vec::from_iter(total_kib.and_then(|text| text.parse().ok()).map(|kib: u64| kib << 10));
    for line in read_file("proc/self/cgroup".as_ref()).lines() {
        let (hierarchy, names, path): (_, &[_], _) = match Vec::from_iter(line.splitn(3, ':'))[..] {
            [_, "", path] => ("sys/fs/cgroup", &["memory.max", "memory.high"], path),
            [_, "memory", path] => ("sys/fs/cgroup/memory", &["memory.limit_in_bytes"], path),
            _ => continue,
        };
        // A container may have its own group at the root of the hierarchy.
        for group in Path::new(path.trim_start_matches('/')).ancestors() {
            let texts = names.iter().map(|name| read_file(&Path::new(hierarchy).join(group).join(name)));
            limits.extend(texts.filter_map(|text| text.trim().parse::<u64>().ok()));
        }
    }
    limits.into_iter().min()
}

fn divide_memory(
    options: &mut EngineOptions,
    memory_bytes: u64,
    cache_size: Option<u64>,
    branch_memory: Option<u64>,
) {
    let default_branch_bytes = (memory_bytes / BRANCH_MEMORY_DIVISOR)
        .clamp(MIN_BRANCH_MEMORY_BYTES, options.limits.max_branch_memory_bytes as u64);
    options.limits.max_branch_memory_bytes = branch_memory.unwrap_or(default_branch_bytes) as usize;
    options.cache_size =
        cache_size.unwrap_or((memory_bytes / CACHE_DIVISOR).min(options.cache_size as u64)) as usize;
    let divisor = if memory_bytes >= MIN_LARGE_MEMORY_BYTES { FILTER_DIVISOR } else { 2 * FILTER_DIVISOR };
    options.extra_filter_bytes = if cache_size.is_some() { 0 } else { (memory_bytes / divisor) as usize };
}

/// `cache_size` and `branch_memory` are those of the command line, and `options` has the largest defaults.
pub fn configure_memory(options: &mut EngineOptions, cache_size: Option<u64>, branch_memory: Option<u64>) {
    let memory_bytes = read_memory_limit(Path::new("/")).unwrap_or(MIN_LARGE_MEMORY_BYTES);
    divide_memory(options, memory_bytes, cache_size, branch_memory);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lowest_limit_of_the_machine_and_of_all_enclosing_groups_applies() {
        let root = tempfile::tempdir().unwrap();
        assert_eq!(read_memory_limit(root.path()), None);
        for (name, content, expected_bytes) in [
            ("proc/meminfo", "MemTotal:  9 kB\nMemFree: 1 kB\n", 9216),
            ("proc/self/cgroup", "5:cpu:/other\n4:memory:/docker/absent\n0::/slice/unit\n", 9216),
            ("sys/fs/cgroup/slice/unit/memory.max", "max\n", 9216),
            ("sys/fs/cgroup/other/memory.max", "1\n", 9216),
            ("sys/fs/cgroup/slice/memory.max", "8000\n", 8000),
            ("sys/fs/cgroup/slice/unit/memory.high", "7000\n", 7000),
            ("sys/fs/cgroup/memory/memory.limit_in_bytes", "6000\n", 6000),
        ] {
            let path = root.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, content).unwrap();
            assert_eq!(read_memory_limit(root.path()), Some(expected_bytes), "after {name}");
        }
    }

    #[test]
    fn defaults_follow_the_memory_and_an_explicit_cache_size_includes_the_filters() {
        let divide_mib = |memory_mib: u64, cache_size| {
            let mut options = EngineOptions::default();
            divide_memory(&mut options, memory_mib << 20, cache_size, None);
            [options.cache_size, options.extra_filter_bytes, options.limits.max_branch_memory_bytes]
                .map(|size| size >> 20)
        };
        assert_eq!(divide_mib(65_536, None), [256, 32_768, 512]);
        assert_eq!(divide_mib(65_536, Some(1 << 30)), [1024, 0, 512]);
        assert_eq!(divide_mib(1024, None), [128, 256, 256]);
        assert_eq!(divide_mib(128, None), [16, 32, 64]);
    }
}
