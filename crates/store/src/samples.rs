//! The types that are written to a drive. `tests/it/samples.rs` has a whole store.

use baton_samples::{Postcard, sheet};

#[test]
fn records_and_headers_match_the_samples() {
    sheet("store", |sheet| {
        sheet.add::<crate::index::Change>("record", Postcard);
        sheet.add_fixed::<crate::log::Prefix>("prefix", Postcard);
        sheet.add_fixed::<crate::log::Header>("header", Postcard);
        sheet.add_fixed::<crate::log::Root>("root", Postcard);
        sheet.add_fixed::<crate::probe::StoredMark>("mark", Postcard);
        sheet.add_fixed::<crate::space::DriveLabel>("label", Postcard);
    });
}
