use super::*;
use crate::check::{Promise, stamped};

const VOLUME: VolumeId = VolumeId(1);
const OTHER: VolumeId = VolumeId(2);

/// One sector of each of a VM's two volumes.
struct Story {
    history: History,
    last_id: u64,
}

impl Story {
    fn new() -> Self {
        let mut history = History::default();
        history.add_volume(VOLUME, 1);
        history.add_volume(OTHER, 1);
        Self { history, last_id: 0 }
    }

    fn next(&mut self, volume: VolumeId, generation: u64) -> (u64, Operation) {
        self.last_id += 1;
        let author = Author { generation: Generation(generation), run: 0 };
        (self.last_id, Operation { vm: 0, volume, sectors: 0..1, author })
    }

    fn begin(&mut self, generation: u64, zeros: bool) -> u64 {
        let (id, operation) = self.next(VOLUME, generation);
        self.history.begin_change(id, operation, zeros);
        id
    }

    fn end(&mut self, id: u64, fate: Fate) -> Result<(), Promise> {
        self.history.end_change(id, VOLUME, fate).map_err(|violation| violation.promise)
    }

    fn write(&mut self, generation: u64) -> u64 {
        let id = self.begin(generation, false);
        self.end(id, Fate::Acknowledged).unwrap();
        id
    }

    fn read_bytes(&mut self, data: &[u8]) -> Result<(), Promise> {
        let (id, operation) = self.next(VOLUME, 1);
        self.history.begin_read(id, operation);
        self.history.end_read(id, data).map_err(|violation| violation.promise)
    }

    fn read(&mut self, write: u64) -> Result<(), Promise> {
        self.read_bytes(&stamped(write, VOLUME, 0..1))
    }
}

#[test]
fn a_read_must_see_the_last_acknowledged_write() {
    let mut story = Story::new();
    let (old, new) = (story.write(1), story.write(1));
    assert_eq!(story.read(new), Ok(()));
    assert_eq!(story.read(old), Err(Promise::FreshReads));
    assert_eq!(story.read_bytes(&[0; 512]), Err(Promise::FreshReads));
}

#[test]
fn an_unanswered_write_may_land_but_once_seen_it_stays() {
    let mut story = Story::new();
    let (old, new) = (story.write(1), story.begin(1, false));
    assert_eq!(story.read(old), Ok(()));
    assert_eq!(story.read(new), Ok(()));
    assert_eq!(story.read(old), Err(Promise::FreshReads));
}

#[test]
fn a_trim_explains_zeros_only_until_the_next_write() {
    let mut story = Story::new();
    let (old, trim) = (story.write(1), story.begin(1, true));
    assert_eq!(story.read_bytes(&[0; 512]), Ok(()));
    assert_eq!(story.read(old), Err(Promise::FreshReads));
    story.end(trim, Fate::Acknowledged).unwrap();
    story.write(1);
    assert_eq!(story.read_bytes(&[0; 512]), Err(Promise::FreshReads));
}

#[test]
fn a_write_in_flight_may_not_land_on_the_next_owners() {
    let mut story = Story::new();
    let zombie = story.begin(1, false);
    story.write(2);
    assert_eq!(story.read(zombie), Err(Promise::FreshReads));
}

#[test]
fn a_refused_write_is_never_seen_before_or_after_its_answer() {
    let mut story = Story::new();
    let (early, late) = (story.begin(1, false), story.begin(1, false));
    story.end(early, Fate::Refused).unwrap();
    assert_eq!(story.read(early), Err(Promise::OneOwner));
    story.read(late).unwrap();
    assert_eq!(story.end(late, Fate::Refused), Err(Promise::OneOwner));
}

#[test]
fn once_the_destination_has_written_one_disk_the_source_may_write_none() {
    let mut story = Story::new();
    let (id, operation) = story.next(OTHER, 2);
    story.history.begin_change(id, operation, false);
    story.history.end_change(id, OTHER, Fate::Acknowledged).unwrap();
    let source = story.begin(1, false);
    assert_eq!(story.end(source, Fate::Acknowledged), Err(Promise::WholeVms));
}

#[test]
fn damaged_or_misplaced_data_is_noticed() {
    let mut story = Story::new();
    let write = story.write(1);
    let mut flipped = stamped(write, VOLUME, 0..1).to_vec();
    flipped[300] ^= 1;
    assert_eq!(story.read_bytes(&flipped), Err(Promise::FreshReads));
    assert_eq!(story.read_bytes(&stamped(write, OTHER, 0..1)), Err(Promise::FreshReads));
}

/// A write to each of two volumes, one after the other, while a snapshot of both is being taken.
fn judge_snapshot(has_first: bool, has_second: bool) -> Result<(), Promise> {
    let (mut history, snapshot) = (History::default(), SnapshotId(1));
    let (sectors, blocks) = (0..8, baton_proto::Blocks { first: 0, count: 1 });
    [VOLUME, OTHER].into_iter().for_each(|volume| history.add_volume(volume, sectors.end));
    history.begin_snapshot(snapshot);
    for (id, volume) in [(1, VOLUME), (2, OTHER)] {
        let operation = Operation { volume, sectors: sectors.clone(), ..Operation::default() };
        history.begin_change(id, operation, false);
        history.end_change(id, volume, Fate::Acknowledged).unwrap();
    }
    history.end_snapshot(snapshot);
    for (id, volume, has_it) in [(1, VOLUME, has_first), (2, OTHER, has_second)] {
        let data = Vec::from_iter(has_it.then(|| (blocks, stamped(id, volume, sectors.clone()))));
        let reading = Reading { snapshot, volume, size_blocks: 1, data };
        history.read_snapshot(&reading).map_err(|violation| violation.promise)?;
    }
    Ok(())
}

#[test]
fn a_snapshot_may_not_have_a_write_to_one_disk_and_lack_an_earlier_one_to_another() {
    for (has_first, has_second) in [(false, false), (true, false), (true, true)] {
        assert_eq!(judge_snapshot(has_first, has_second), Ok(()));
    }
    assert_eq!(judge_snapshot(false, true), Err(Promise::TrueSnapshots));
}
