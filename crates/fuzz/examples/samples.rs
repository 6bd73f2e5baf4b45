//! Writes each target's samples into `FOLDER/TARGET/`, as a corpus for libFuzzer.

use std::path::PathBuf;
use std::{env, fs, io};

use baton_fuzz::{JOURNAL, NBD, SHARD, VHOST_USER, WIRE};

fn main() -> io::Result<()> {
    let corpus =
        PathBuf::from(env::args().nth(1).ok_or(io::Error::other("usage: samples FOLDER"))?);
    for target in [NBD, VHOST_USER, WIRE, SHARD, JOURNAL] {
        let folder = corpus.join(target.name);
        fs::create_dir_all(&folder)?;
        for (number, sample) in (target.samples)().into_iter().enumerate() {
            fs::write(folder.join(format!("sample-{number}")), sample)?;
        }
    }
    Ok(())
}
