//! The pages that one job has gathered: one for each layer of its extent that it looks into.

use crate::index::{Page, PagePointer, View, Volume};
use crate::layout::RowId;

/// `None` is a page that can't be read, and that the job can do without.
#[derive(Default)]
pub struct Pages(Vec<(PagePointer, Option<Page>)>);

impl Pages {
    pub fn add(&mut self, pointer: PagePointer, page: Option<Page>) {
        self.0.push((pointer, page));
    }

    pub fn forget(&mut self, pointer: PagePointer) {
        self.0.retain(|(tried, _)| *tried != pointer);
    }

    pub fn have_tried(&self, pointer: PagePointer) -> bool {
        self.0.iter().any(|(tried, _)| *tried == pointer)
    }

    pub fn of(&self, volume: &Volume, row: RowId) -> Option<&Page> {
        let pointer = volume.map().extent(row).row.page?;
        self.0.iter().find(|(tried, _)| *tried == pointer)?.1.as_ref()
    }

    /// Whether the row has a page that is not among these.
    pub fn lack(&self, volume: &Volume, row: RowId) -> bool {
        volume.map().extent(row).row.page.is_some() && self.of(volume, row).is_none()
    }

    pub fn view<'a>(&'a self, volume: &'a Volume, row: RowId) -> View<'a> {
        volume.view(row, self.of(volume, row))
    }
}
