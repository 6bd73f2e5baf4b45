//! Lends the lines that have bulk data to the [`IoThreads`], and takes them back.

use std::io;

use mio::Token;

use super::{Endpoint, RETURNS};
use crate::connection::{Connection, Scratch};
use crate::fault::Fault;
use crate::io_threads::{IoThreads, Return};
use crate::now;

impl Endpoint {
    /// Lets up to so many more threads move bulk data, while this one would be full.
    pub fn allow_io_threads(&mut self, count: usize) -> io::Result<()> {
        let threads = (count > 0).then(|| IoThreads::new(count, &self.registry, RETURNS));
        self.io_threads = threads.transpose()?.map(Box::new);
        Ok(())
    }

    /// Reads or writes a line that has bulk data, as `work` does. Or it lends the line, and returns 0.
    #[inline(never)]
    pub(super) fn move_bulk(
        &mut self,
        token: Token,
        work: fn(&mut Connection, &mut Scratch) -> Result<usize, Fault>,
    ) -> Result<usize, Fault> {
        let line = self.lines.get_mut(&token).expect("only an open line has bulk data");
        let Some(threads) = self.io_threads.as_mut().filter(|_| line.party().is_some()) else {
            return work(&mut line.connection, &mut self.scratch);
        };
        if threads.try_lend(self.now, token, &mut line.connection) {
            return Ok(0);
        }
        let (began, result) = (now(), work(&mut line.connection, &mut self.scratch));
        threads.note_own_work(began);
        result
    }

    #[inline(never)]
    pub(super) fn take_back_lines(&mut self) {
        while let Some(back) = self.io_threads.as_mut().and_then(|it| it.poll_return(self.now)) {
            let Return { token, sent_bytes, received_bytes, .. } = back;
            // If it has been closed meanwhile, its socket closes now.
            let Some(line) = self.lines.get_mut(&token) else { continue };
            line.connection.take_back(back.connection);
            self.note_written(token, sent_bytes);
            (self.scratch.messages, self.scratch.version) = (back.messages, back.version);
            self.finish_read(token, Ok(received_bytes));
            if let Err(fault) = back.result {
                self.close(token, fault);
            }
        }
    }

    #[cfg(test)]
    pub(crate) fn io_threads(&mut self) -> &mut IoThreads {
        self.io_threads.as_mut().unwrap()
    }
}
