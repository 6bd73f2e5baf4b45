use stateright::{Checker, Model};

use super::kubernetes::Kind::{Boot, Ordinary, Target};
use super::kubernetes::Story;
use super::{Harm, World};
use crate::attacher::facts::Mode;
use crate::attacher::plan::{Mistake, Planner};

const MOVE: Story = Story {
    pods: &[(Boot, "A"), (Target, "B")],
    mode: Mode::SharedBlock,
    disks: 2,
    has_hot_plug: false,
    late_plans: 1,
    is_abridged: false,
};
const RETRY: Story = Story { pods: &[(Boot, "A"), (Target, "B"), (Target, "B")], ..MOVE };
const AND_BACK: Story = Story { pods: &[(Boot, "A"), (Target, "B"), (Target, "A")], ..MOVE };
const ONWARDS: Story = Story { pods: &[(Boot, "A"), (Target, "B"), (Target, "C")], ..MOVE };
const RESTART: Story = Story { pods: &[(Boot, "A"), (Target, "B"), (Boot, "B")], disks: 1, ..MOVE };
const HOT_PLUG: Story = Story { pods: &[(Boot, "A"), (Boot, "A")], has_hot_plug: true, ..MOVE };
const PODS: Story =
    Story { pods: &[(Ordinary, "A"), (Boot, "A"), (Ordinary, "B")], disks: 1, ..MOVE };

/// The first harm that it finds, if any.
fn check(story: Story, mistake: Option<Mistake>) -> Option<Harm> {
    let mut planner = Planner::new("c");
    planner.mistake = mistake;
    let checker = World { story, planner, memo: Default::default() }.checker().spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    let path = checker.discovery("harmless")?;
    let harm = path.last_state().harm;
    path.into_actions().iter().for_each(|action| println!("{action:?}"));
    harm
}

#[test]
fn a_migration_is_harmless() {
    assert_eq!(check(MOVE, None), None);
}

#[test]
fn a_second_migration_is_harmless_wherever_it_goes() {
    for story in [RETRY, AND_BACK, ONWARDS] {
        for (disks, late_plans) in [(2, 0), (1, 1)] {
            let story = Story { disks, late_plans, is_abridged: true, ..story };
            assert_eq!(check(story, None), None, "{story:?}");
        }
    }
}

#[test]
#[ignore = "it takes minutes; run it after a change to the rules"]
fn a_second_migration_is_harmless_whatever_ends_meanwhile() {
    for story in [RETRY, AND_BACK, ONWARDS] {
        for (disks, late_plans) in [(2, 0), (1, 1)] {
            assert_eq!(check(Story { disks, late_plans, ..story }, None), None, "{story:?}");
        }
    }
}

#[test]
fn a_restart_during_a_migration_is_harmless() {
    assert_eq!(check(RESTART, None), None);
}

#[test]
fn hot_plugging_is_harmless_in_any_mode() {
    for mode in [Mode::SharedBlock, Mode::Block, Mode::FileSystem] {
        assert_eq!(check(Story { mode, disks: 1, ..HOT_PLUG }, None), None, "{mode:?}");
    }
}

#[test]
fn pods_and_vms_take_turns_in_any_mode() {
    for mode in [Mode::SharedBlock, Mode::Block, Mode::FileSystem] {
        assert_eq!(check(Story { mode, ..PODS }, None), None, "{mode:?}");
    }
}

#[test]
fn a_wrong_variant_of_each_rule_is_caught() {
    for (mistake, story, harm) in [
        (Mistake::SeparatesDisks, MOVE, Harm::StaleWrite),
        (Mistake::SharesAcrossNodes, PODS, Harm::DiskTaken),
        (Mistake::ReplacesClosed, MOVE, Harm::CalledBack),
        (Mistake::TrustsCaches, MOVE, Harm::DiskTaken),
        (Mistake::EndsWithRequest, HOT_PLUG, Harm::DiskTaken),
        (Mistake::ConnectsBesideOthers, RETRY, Harm::PodWaits),
        (Mistake::TrustsAnySource, Story { disks: 1, ..ONWARDS }, Harm::StaleWrite),
        (Mistake::StopsAtRefusal, MOVE, Harm::ConnectionLeft),
        (Mistake::NeverAborts, MOVE, Harm::Undying),
    ] {
        assert_eq!(
            check(Story { late_plans: 0, ..story }, Some(mistake)),
            Some(harm),
            "{mistake:?}"
        );
    }
}
