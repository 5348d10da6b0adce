use std::{
    fs,
    os::unix::fs::{PermissionsExt, symlink},
    path::Path,
    thread,
    time::Duration,
};

use serde::Deserialize;
use tempfile::tempdir;
use xalog_fleet::{Fleet, FleetFile, FleetFileError, FleetStore, edit_fleet_file};

#[derive(Deserialize)]
struct CaseFile {
    case: Vec<Case>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Case {
    name: String,
    previous: Option<String>,
    text: String,
    line_ending: Option<String>,
    encoding: String,
    has_bom: bool,
    stores: Option<Vec<String>>,
    line: usize,
    error: String,
}

impl Case {
    fn encode_text(&self) -> Vec<u8> {
        let bom = if self.has_bom { "\u{feff}" } else { "" };
        let text = bom.to_owned() + &self.text.replace('\n', self.line_ending.as_deref().unwrap_or("\n"));
        match &self.encoding[..] {
            "UTF-16LE" => text.encode_utf16().flat_map(u16::to_le_bytes).collect(),
            "UTF-16BE" => text.encode_utf16().flat_map(u16::to_be_bytes).collect(),
            "ISO-8859-1" => text.chars().map(|character| character as u8).collect(),
            _ => text.into(),
        }
    }
}

fn expand_ids(text: &str) -> String {
    ["a", "b", "c"].iter().fold(text.into(), |text, digit| {
        text.replace(&format!("ID_{}", digit.to_uppercase()), &digit.repeat(32))
    })
}

fn format_stores(fleet: &Fleet) -> Vec<String> {
    let format_store =
        |store: &FleetStore| format!("{} {} {}", store.name, hex::encode(store.id), store.format_endpoint());
    fleet.stores.iter().map(format_store).collect()
}

fn create_store(number: u16, addresses: &[&str]) -> FleetStore {
    let addresses = addresses.iter().map(|address| address.to_string()).collect();
    FleetStore { name: format!("s{number}"), id: u128::from(number).to_be_bytes(), addresses }
}

fn format_file(store_count: u16) -> String {
    let format_store =
        |number| format!("[[store]]\nname = 's{number}'\nid = '{number:032x}'\naddresses = ['a:{number}']\n");
    (1..=store_count).map(format_store).collect()
}

fn put_store(path: &Path, store: FleetStore) -> Result<(), FleetFileError> {
    edit_fleet_file(path, |editor| editor.put_store(&store))
}

#[test]
fn shared_cases() {
    let cases: CaseFile =
        toml::from_str(&expand_ids(include_str!("../../../proto/fleet-file-cases.toml"))).unwrap();
    let directory = tempdir().unwrap();
    for case in cases.case {
        let path = directory.path().join(&case.name);
        let previous = case.previous.as_ref().map(|text| {
            fs::write(&path, text).unwrap();
            let file = FleetFile::open(&path).unwrap();
            (file.get_fleet(), file)
        });
        fs::write(path.with_extension("new"), case.encode_text()).unwrap();
        fs::rename(path.with_extension("new"), &path).unwrap();
        let result = match &previous {
            Some((_, file)) => file.reload().map(|()| file.get_fleet()),
            None => FleetFile::open(&path).map(|file| file.get_fleet()),
        };
        match (result, case.stores) {
            (Ok(fleet), Some(stores)) => assert_eq!(format_stores(&fleet), stores, "{}", case.name),
            (Err(FleetFileError::Invalid(_, error)), None) => {
                assert!(
                    error.line_number == case.line && error.reason.contains(&case.error),
                    "{}: {error}",
                    case.name
                );
                assert!(previous.is_none_or(|(fleet, file)| fleet == file.get_fleet()), "{}", case.name);
            }
            (result, _) => panic!("{}: {result:?}", case.name),
        }
    }
}

#[test]
fn no_prefix_of_a_file_removes_or_misreads_a_store() {
    let text = format_file(12);
    let (fleet, _) = Fleet::default().merge_contents(text.as_bytes()).unwrap();
    for length in 0..text.len() {
        if let Ok((merged, _)) = fleet.merge_contents(&text.as_bytes()[..length]) {
            assert_eq!(merged, fleet, "{length}");
        }
    }
}

#[test]
fn limits_are_enforced() {
    let directory = tempdir().unwrap();
    let path = directory.path().join("fleet.toml");
    let open_text = |text: String| {
        fs::write(&path, text).unwrap();
        FleetFile::open(&path).map_err(|error| error.to_string())
    };
    assert_eq!(open_text(format_file(1024)).unwrap().get_fleet().stores.len(), 1024);
    assert!(open_text(format_file(1025)).unwrap_err().ends_with("line 4097: the file has over 1024 stores"));
    assert!(open_text(format_file(1) + &" ".repeat(1 << 20)).unwrap_err().ends_with("over 1048576 bytes"));
}

#[tokio::test]
async fn swap_of_a_config_map_is_noticed() {
    let directory = tempdir().unwrap();
    let get_path = |name: &str| directory.path().join(name);
    let publish_version = |store_count: u16| {
        let version = format!("..{store_count}");
        fs::create_dir(get_path(&version)).unwrap();
        fs::write(get_path(&version).join("fleet.toml"), format_file(store_count)).unwrap();
        symlink(version, get_path("..data_tmp")).unwrap();
        fs::rename(get_path("..data_tmp"), get_path("..data")).unwrap();
    };
    publish_version(1);
    symlink("..data/fleet.toml", get_path("fleet.toml")).unwrap();
    let file = FleetFile::open(get_path("fleet.toml")).unwrap();
    publish_version(2);
    let store = tokio::time::timeout(Duration::from_secs(60), file.wait_for_endpoint(1)).await;
    assert_eq!(*store.unwrap().get_store(), create_store(2, &["a:2"]));
}

#[test]
fn edits_keep_comments_line_endings_permissions_and_links() {
    let directory = tempdir().unwrap();
    let (path, link) = (directory.path().join("fleet.toml"), directory.path().join("link"));
    symlink(&path, &link).unwrap();
    let format_text = |addresses: &str| {
        let id = format!("{:032x}", 1);
        format!("# fleet\n[[store]] # first\nname = 's1'\nid = '{id}'\naddresses = [{addresses}] # voters\n# end\n").replace('\n', "\r\n")
    };
    let lines = "\n  'a:1', # zone a\n  # next\n  'b:1', # zone b\n";
    for (old_text, addresses, expected_text) in [
        ("'a:1', 'b:1'", &["a:1", "b:1", "c:1"][..], "'a:1', 'b:1', \"c:1\""),
        ("'a:1', 'b:1'", &["b:1"], "'b:1'"),
        ("'a:1', 'b:1'", &["a:1"], "'a:1'"),
        ("'a:1' # zone a\n", &["a:1", "c:1"], "'a:1', # zone a\n\"c:1\"\n"),
        (lines, &["b:1", "c:1"], "\n  \"c:1\", # zone a\n  # next\n  'b:1', # zone b\n"),
        (lines, &["a:1", "b:1", "c:1"], &format!("{lines}  \"c:1\",\n")),
        (lines, &["a:1"], "\n  'a:1', # zone a\n  # next\n"),
        (lines, &["b:1"], "\n  # next\n  'b:1', # zone b\n"),
    ] {
        fs::write(&path, format_text(old_text)).unwrap();
        fs::set_permissions(&path, fs::Permissions::from_mode(0o640)).unwrap();
        put_store(&link, create_store(1, addresses)).unwrap();
        assert_eq!(fs::read_to_string(&path).unwrap(), format_text(expected_text));
    }
    let previous_text = fs::read_to_string(&path).unwrap();
    put_store(&link, create_store(2, &["d:1"])).unwrap();
    let addition =
        format!("\r\n[[store]]\r\nname = \"s2\"\r\nid = \"{:032x}\"\r\naddresses = [\"d:1\"]\r\n", 2);
    assert_eq!(fs::read_to_string(&path).unwrap(), previous_text + &addition);
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o640);
    assert!(link.is_symlink());
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 2);
}

#[test]
fn invalid_edit_changes_nothing() {
    let directory = tempdir().unwrap();
    let path = directory.path().join("fleet.toml");
    fs::write(&path, format_file(1)).unwrap();
    for (store, reason) in [
        (create_store(2, &["a:1"]), "already listed for store s1"),
        (FleetStore { id: [7; 16], ..create_store(1, &["b:1"]) }, "the name s1 belongs to store"),
        (FleetStore { name: "other".into(), ..create_store(1, &["b:1"]) }, "also that of store s1"),
        (create_store(1, &[]), "1 to 16 strings"),
    ] {
        let error = put_store(&path, store).unwrap_err().to_string();
        assert!(error.contains(reason), "{error}");
        assert_eq!(fs::read_to_string(&path).unwrap(), format_file(1));
    }
}

#[test]
fn concurrent_edits_of_a_missing_file_lose_no_store() {
    let directory = tempdir().unwrap();
    let path = &directory.path().join("fleet.toml");
    thread::scope(|scope| {
        for number in 1..=16 {
            scope.spawn(move || {
                put_store(path, create_store(number, &[&format!("a:{number}")])).unwrap();
                FleetFile::open(path).unwrap().get_endpoint(&format!("s{number}")).unwrap();
            });
        }
    });
    assert_eq!(FleetFile::open(path).unwrap().get_fleet().stores.len(), 16);
    assert_eq!(fs::metadata(path).unwrap().permissions().mode() & 0o777, 0o644);
}
