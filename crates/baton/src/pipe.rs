//! An image that can be read only once, from its start.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::FileTypeExt;
use std::path::Path;
use std::thread;

use tokio::sync::mpsc;

use crate::error::Error;

const PIECE_BYTES: u64 = 32 << 20;

pub struct Pipe(mpsc::Receiver<io::Result<Vec<u8>>>);

impl Pipe {
    /// `None` unless the path is `-`, or that of a pipe.
    pub fn open(path: &Path) -> Result<Option<Self>, Error> {
        let is_input = path == Path::new("-");
        if !is_input && !fs::metadata(path).is_ok_and(|it| it.file_type().is_fifo()) {
            return Ok(None);
        }
        if is_input && io::IsTerminal::is_terminal(&io::stdin()) {
            return Err(Error::Usage(
                "the standard input is a terminal: pipe an image to it".into(),
            ));
        }
        let ((sender, pieces), path) = (mpsc::channel(1), path.to_owned());
        // A thread of its own, since the runtime would wait for a read that may never end.
        thread::spawn(move || {
            let send_all = || {
                let mut from: Box<dyn Read> =
                    if is_input { Box::new(io::stdin()) } else { Box::new(File::open(path)?) };
                loop {
                    let mut piece = Vec::new();
                    from.by_ref().take(PIECE_BYTES).read_to_end(&mut piece)?;
                    let is_last = piece.len() < PIECE_BYTES as usize;
                    if sender.blocking_send(Ok(piece)).is_err() || is_last {
                        return Ok(());
                    }
                }
            };
            if let Err(error) = send_all() {
                drop(sender.blocking_send(Err(error)));
            }
        });
        Ok(Some(Self(pieces)))
    }

    /// Each but the last is a whole number of blocks. After the last, it is empty.
    pub async fn next_piece(&mut self) -> Result<Vec<u8>, Error> {
        Ok(self.0.recv().await.transpose()?.unwrap_or_default())
    }
}
