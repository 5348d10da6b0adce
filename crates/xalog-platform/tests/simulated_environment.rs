//! The simulated disk and scheduler produce the faults that other tests rely on.

use std::{collections::BTreeSet, io::ErrorKind, path::Path, sync::Arc, time::Duration};

use parking_lot::Mutex;
use xalog_platform::{
    file_system::{File, ReadMode},
    scheduler::Scheduler,
    simulated_disk::{BLOCK_SIZE, Fault, IoKind, SECTOR_SIZE, SimulatedDisk, Writeback},
    simulated_scheduler::{SimulatedScheduler, build_runtime},
};

fn create_disk(seed: u64, contents: &[u8]) -> (SimulatedDisk, Arc<dyn File>) {
    let disk = SimulatedDisk::new(seed);
    disk.write_file("/file", contents);
    let file = disk.get_file_system().open_for_writing(Path::new("/file")).unwrap();
    (disk, file)
}

#[test]
fn power_loss_damages_only_blocks_with_unsynced_writes() {
    let mut observed = BTreeSet::new();
    for seed in 0..300 {
        let (disk, file) = create_disk(seed, &[1; 3 * BLOCK_SIZE]);
        file.write_at(&[2; 2 * SECTOR_SIZE], BLOCK_SIZE as u64).unwrap();
        disk.lose_power();
        let contents = disk.read_file("/file");
        assert_eq!(contents[..BLOCK_SIZE], [1; BLOCK_SIZE]);
        assert_eq!(contents[2 * BLOCK_SIZE..], [1; BLOCK_SIZE]);
        let sectors: Vec<_> = contents[BLOCK_SIZE..].chunks(SECTOR_SIZE).collect();
        observed.insert(match (sectors[0], sectors[1]) {
            _ if sectors[2] != [1; SECTOR_SIZE] => "adjacent sector garbled",
            ([2, .., 2], [2, .., 2]) => "kept",
            ([1, .., 1], [1, .., 1]) => "dropped",
            ([1, .., 1], [2, .., 2]) => "reordered",
            ([2, .., 1], _) => "torn",
            _ => "other",
        });
    }
    assert_eq!(observed.len(), 6, "{observed:?}");
}

#[test]
fn unsynced_length_and_truncation_may_be_lost() {
    let mut lengths = BTreeSet::new();
    for seed in 0..100 {
        let (disk, _) = create_disk(seed, &[1; 10]);
        disk.get_file_system().create_file(Path::new("/file")).unwrap().write_at(&[2; 2], 0).unwrap();
        disk.lose_power();
        lengths.insert(disk.read_file("/file").len());
    }
    assert_eq!(lengths, [0, 1, 2, 10].into());
}

#[test]
fn rename_is_atomic_and_volatile_until_its_directory_is_synced() {
    let mut observed = BTreeSet::new();
    for seed in 0..50 {
        let (disk, _) = create_disk(seed, b"old");
        let file_system = disk.get_file_system();
        let file = file_system.create_file(Path::new("/temporary")).unwrap();
        file.write_at(b"new", 0).unwrap();
        file.sync().unwrap();
        file_system.rename_file(Path::new("/temporary"), Path::new("/file")).unwrap();
        let unsynced_disk = disk.fork(seed);
        unsynced_disk.lose_power();
        observed.insert((unsynced_disk.read_file("/file"), unsynced_disk.list_files("/").len()));
        file_system.sync_directory(Path::new("/")).unwrap();
        disk.lose_power();
        assert_eq!(disk.read_file("/file"), b"new");
    }
    assert_eq!(observed, [(b"old".to_vec(), 1), (b"old".to_vec(), 2), (b"new".to_vec(), 1)].into());
}

#[test]
fn process_crash_keeps_the_cache_and_ends_handles_and_locks() {
    let (disk, file) = create_disk(0, b"old");
    let _old_lock = disk.get_file_system().lock_directory(Path::new("/")).unwrap();
    assert_eq!(
        disk.get_file_system().lock_directory(Path::new("/")).unwrap_err().kind(),
        ErrorKind::WouldBlock
    );
    disk.schedule_fault(Fault::crash_after(1));
    file.write_at(b"new", 0).unwrap();
    assert!(file.sync().is_err());
    assert!(file.get_length().is_err());
    assert!(disk.get_file_system().lock_directory(Path::new("/")).is_ok());
    assert_eq!(disk.read_file("/file"), b"new");
    disk.set_writeback(Writeback::Nothing);
    disk.lose_power();
    assert_eq!(disk.read_file("/file"), b"old");
}

#[test]
fn retrying_a_failed_sync_does_not_write_its_pages() {
    let (disk, file) = create_disk(0, b"old");
    disk.set_writeback(Writeback::Nothing);
    disk.schedule_fault(Fault::fail_next(IoKind::Sync, "file"));
    file.write_at(b"new", 0).unwrap();
    assert!(file.sync().is_err());
    file.sync().unwrap();
    assert_eq!(disk.read_file("/file"), b"new");
    file.drop_cache().unwrap();
    assert_eq!(disk.read_file("/file"), b"old");
}

#[test]
fn full_disk_permits_overwrites_and_frees_a_removed_file_when_it_is_closed() {
    let (disk, file) = create_disk(0, &[1; BLOCK_SIZE]);
    disk.set_capacity(2 * BLOCK_SIZE as u64);
    assert_eq!(file.write_at(&[2; 3 * BLOCK_SIZE], 0).unwrap_err().kind(), ErrorKind::StorageFull);
    assert_eq!(disk.read_file("/file"), [2; 2 * BLOCK_SIZE]);
    file.write_at(&[3; 2 * BLOCK_SIZE], 0).unwrap();
    disk.delete_file("/file");
    assert_eq!(disk.get_used_bytes(), 2 * BLOCK_SIZE as u64);
    drop(file);
    assert_eq!(disk.get_used_bytes(), 0);
}

#[test]
fn flipped_bit_is_durable_and_only_cached_reads_miss() {
    let (disk, file) = create_disk(0, &[0]);
    disk.set_cache_miss_probability(1.0);
    disk.flip_bit("/file", 0, 3);
    let mut buffer = [0];
    assert_eq!(file.read_at(&mut buffer, 0, ReadMode::CachedOnly).unwrap_err().kind(), ErrorKind::WouldBlock);
    file.read_at(&mut buffer, 0, ReadMode::Blocking).unwrap();
    disk.lose_power();
    assert_eq!((buffer, disk.read_file("/file")), ([8], vec![8]));
}

#[test]
fn interleaving_follows_from_the_seed() {
    let record_order = |seed| {
        build_runtime().block_on(async {
            let scheduler = SimulatedScheduler::new(seed);
            let order = Arc::new(Mutex::new(Vec::new()));
            for index in 0..20 {
                let order = order.clone();
                scheduler.spawn_blocking(Box::new(move || order.lock().push(index)));
            }
            tokio::time::sleep(Duration::from_secs(1)).await;
            order.lock().clone()
        })
    };
    assert_eq!(record_order(1), record_order(1));
    assert_ne!(record_order(1), record_order(2));
}

#[tokio::test(start_paused = true)]
async fn held_task_waits_until_it_is_released() {
    let scheduler = SimulatedScheduler::new(0);
    let environment = scheduler.create_environment(&SimulatedDisk::new(0));
    let mut hold = scheduler.hold_point("point");
    let task = tokio::spawn(async move { environment.yield_at("point").await });
    hold.wait_until_reached().await;
    tokio::time::sleep(Duration::from_secs(100)).await;
    assert!(!task.is_finished());
    hold.release();
    task.await.unwrap();
}
