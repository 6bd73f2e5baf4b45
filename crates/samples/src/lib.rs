//! For tests: checks this build against each version's samples, which are in `samples/VERSION`.
//!
//! A [`sheet`] has every variant of some encoded types, and so catches any change to their fields.
//! An [`archive`] has real files, and so also catches a change to what is laid out by hand, or to
//! what it means. `docs/VERSIONS.md` says what to do when one fails.

#[cfg(test)]
mod histories;
mod sheet;
mod specimen;

use std::collections::BTreeSet;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs};

use baton_proto::Version;
pub use sheet::{Encoding, Postcard, Sheet, hex};

/// A version's folder has this file once that is released, with the digests of its samples.
const SEAL: &str = "RELEASED";

/// Checks `samples/*/NAME.txt` against the types that `fill` adds.
pub fn sheet(name: &str, fill: impl Fn(&mut Sheet)) {
    for version in versions() {
        let path = folder(version).join(format!("{name}.txt"));
        let pinned = fs::read_to_string(&path).unwrap_or_default();
        let mut sheet = Sheet::new(version, (version < Version::NEWEST).then_some(&pinned));
        fill(&mut sheet);
        let made = sheet.into_lines();
        let [made_lines, pinned_lines] = [&made, &pinned].map(|it| BTreeSet::from_iter(it.lines()));
        if made_lines != pinned_lines && may_write(version) {
            fs::write(&path, &made).unwrap();
        } else if made_lines != pinned_lines {
            let [was, now] = [(&pinned_lines, &made_lines), (&made_lines, &pinned_lines)]
                .map(|(these, those)| these.difference(those).next().copied().unwrap_or("-"));
            panic!("{name}.txt differs. {}\nwas: {was}\nnow: {now}", advice(version));
        }
    }
}

/// Unpacks each `samples/*/NAME.tar.gz` for `check`. `make` fills a folder with a new one.
pub fn archive(name: &str, make: impl Fn(&Path), check: impl Fn(&Path, Version)) {
    for version in versions() {
        let path = folder(version).join(format!("{name}.tar.gz"));
        let passes = || {
            let unpack_and_check = || {
                let unpacked = scratch();
                tar(Command::new("tar").arg("-xzf").arg(&path).arg("-C").arg(unpacked.path()));
                check(unpacked.path(), version);
            };
            path.exists() && catch_unwind(AssertUnwindSafe(unpack_and_check)).is_ok()
        };
        // One that passes is kept, since no two are alike byte for byte, and they can't be merged.
        if passes() || (version < Version::NEWEST && !path.exists()) {
            continue;
        }
        assert!(may_write(version), "{name}.tar.gz is not read aright. {}", advice(version));
        let made = scratch();
        make(made.path());
        let mut pack = Command::new("tar");
        pack.args(["--sparse", "--sort=name", "--owner=0", "--group=0", "--numeric-owner", "-czf"]);
        tar(pack.arg(&path).arg("-C").arg(made.path()).arg("."));
        assert!(passes(), "{name}.tar.gz fails its check, though this build has just made it");
    }
}

fn versions() -> impl Iterator<Item = Version> {
    (Version::OLDEST.0..=Version::NEWEST.0).map(Version)
}

fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../samples")
}

fn folder(version: Version) -> PathBuf {
    root().join(version.to_string())
}

fn is_released(version: Version) -> bool {
    folder(version).join(SEAL).exists()
}

/// `make samples` asks for it.
fn may_write(version: Version) -> bool {
    env::var_os("BATON_WRITE_SAMPLES").is_some()
        && version == Version::NEWEST
        && !is_released(version)
        && fs::create_dir_all(folder(version)).is_ok()
}

fn advice(version: Version) -> String {
    match is_released(version) {
        true => format!(
            "Version {version} is released, so the change needs a new one: see docs/VERSIONS.md."
        ),
        false => format!(
            "Version {version} is not yet released: if the change is meant, run `make samples`."
        ),
    }
}

/// Its name is short, because a socket's path must fit in 107 bytes.
fn scratch() -> tempfile::TempDir {
    tempfile::TempDir::with_prefix("baton-").unwrap()
}

fn tar(command: &mut Command) {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
}

#[cfg(test)]
mod tests {
    use serde::de::DeserializeOwned;
    use serde::{Deserialize, Serialize};

    use super::*;

    #[test]
    fn the_samples_of_a_released_version_are_as_they_were() {
        for version in versions().filter(|&version| is_released(version)) {
            let mut digests = Command::new("sha256sum");
            let intact = digests.args(["--check", SEAL]).current_dir(folder(version)).status();
            assert!(intact.unwrap().success(), "a sample of version {version} has been changed");
        }
    }

    #[test]
    fn a_build_runs_in_the_version_before_its_own_which_is_released() {
        let before = Version(Version::NEWEST.0 - 1);
        assert!(!folder(before).exists() || Version::OLDEST <= before);
        assert!(versions().all(|version| version == Version::NEWEST || is_released(version)));
    }

    fn lines<T: Serialize + DeserializeOwned>(version: u8, pinned: Option<&str>) -> String {
        let mut sheet = Sheet::new(Version(version), pinned);
        sheet.add::<T>("it", Postcard);
        sheet.into_lines()
    }

    #[test]
    fn only_a_last_variant_or_a_later_versions_field_leaves_an_earlier_sheet_as_it_was() {
        macro_rules! is_kept {
            ($pinned:expr, $($variants:tt)*) => {{
                #[derive(Serialize, Deserialize)]
                enum It { $($variants)* }
                lines::<It>(1, Some($pinned)) == *$pinned
            }};
        }
        #[derive(Serialize, Deserialize)]
        enum First {
            A { x: u32, y: u32 },
            B,
        }
        type Since<const V: u8> = baton_proto::Since<V, u32>;
        let pinned = &lines::<First>(1, None);
        assert!(is_kept!(pinned, A { x: u32, y: u32 }, B, C));
        assert!(is_kept!(pinned, A { x: u32, z: Since<2>, y: u32 }, B));
        assert!(!is_kept!(pinned, A { x: u32, z: Since<1>, y: u32 }, B));
        assert!(!is_kept!(pinned, A { y: u32, x: u32 }, B));
        assert!(!is_kept!(pinned, A { x: u32, y: u64 }, B));
        assert!(!is_kept!(pinned, A { x: u32, y: u32 }, C, B));
    }
}
