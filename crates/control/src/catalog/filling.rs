//! Whether a restore or an import has yet to fill a volume.
//!
//! From version 21 the row has a field for that. Its `creator` can say so in any version, by a prefix,
//! and is in the volume's label too. See journal/bugs/L465-a-killed-restore-without-its-attachment.md.

use baton_api::{is_filler, is_scaffolding};
use baton_proto::{Generation, is_valid_name};

use super::rows::Volume;

const UNFINISHED: &str = "unfinished.";
const FINISHED: &str = "finished.";

impl Volume {
    /// The restore or import that has yet to finish it. One that sets no mark, as those of release 0.3.0,
    /// is known by its name from the volume's creation until the end of its attachment.
    pub fn filler(&self) -> Option<&str> {
        let first_user = self.creator.as_deref().filter(|_| self.highest == Generation::default());
        let by_name = self.attachment.as_deref().or(first_user).filter(|it| is_filler(it));
        self.marked_filler().or(by_name)
    }

    /// The filler whose mark it has. A mark lasts until [`mark_finished`](Self::mark_finished).
    pub fn marked_filler(&self) -> Option<&str> {
        match self.is_unfinished.0 {
            true => Some(self.creator.as_deref().unwrap_or_default()),
            false => self.filler_behind(UNFINISHED),
        }
    }

    /// Gives the mark to one whose filler has set none, and has not said that it is whole.
    pub fn mark_unfinished(&mut self) {
        let is_known = self.marked_filler().or(self.filler_behind(FINISHED)).is_some();
        if let Some(filler) = self.filler().filter(|_| !is_known) {
            self.creator = Some(format!("{UNFINISHED}{filler}"));
        }
    }

    /// Gives the mark to a copy of a standby's volume, as if a restore had been cut short.
    pub fn mark_half_updated(&mut self) {
        self.creator = Some(format!("{UNFINISHED}unfinished-restore-{:016x}", self.id.0));
    }

    pub fn mark_finished(&mut self) {
        if let Some(filler) = self.filler().filter(|it| is_filler(it)) {
            self.creator = Some(format!("{FINISHED}{filler}"));
        }
        self.is_unfinished.0 = false;
    }

    /// Whether it was created empty, and not to be given data that another volume or an image had.
    pub fn began_blank(&self) -> bool {
        let is_filled_by = |creator: &String| {
            let name = [UNFINISHED, FINISHED].iter().find_map(|it| creator.strip_prefix(it));
            // A standby's pointer is no name, and `move-in` gives the VM's.
            is_scaffolding(name.unwrap_or(creator))
                || !is_valid_name(creator)
                || [&self.attachment, &self.last_vm.0].iter().any(|it| it.as_ref() == Some(creator))
        };
        self.from.is_none()
            && self.follows.0.is_none()
            && self.lineage.0.source.is_none()
            && !self.creator.as_ref().is_some_and(is_filled_by)
    }

    fn filler_behind(&self, prefix: &str) -> Option<&str> {
        self.creator.as_deref()?.strip_prefix(prefix).filter(|it| is_filler(it))
    }
}
