//! What an orchestrator means by ending one of a migrating VM's connections.
//!
//! While the source has other connections, the VM may still be running there. So only the last one's
//! end takes its disks away.

use crate::handoff::Wish;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Side {
    Source,
    Destination,
    /// It is closed, or on some other host.
    Neither,
}

/// A volume's name, and where it is connected.
pub type Connection<'a> = (&'a str, Side);

/// `rest` are the connections that remain. The VM `may_have_moved` if an earlier call found it so.
pub fn wish_without(
    ended: Connection,
    rest: &[Connection],
    disks: &[&str],
    may_have_moved: bool,
) -> Wish {
    let (volume, side) = ended;
    let is_left_on = |side| rest.iter().any(|it| it.1 == side);
    let is_at_source =
        |&disk: &&str| ended == (disk, Side::Source) || rest.contains(&(disk, Side::Source));
    let may_have_moved = may_have_moved || !disks.iter().all(is_at_source);
    let is_given_up = match may_have_moved {
        true => !is_left_on(Side::Destination),
        false => !rest.contains(&(volume, Side::Destination)),
    };
    if side == Side::Destination && is_given_up {
        Wish::Abort
    } else if side != Side::Destination && !is_left_on(Side::Source) {
        Wish::Finish
    } else if rest.iter().all(|it| it.0 != volume) && !may_have_moved {
        Wish::Abort
    } else {
        Wish::Look
    }
}

#[cfg(test)]
mod tests {
    use super::Side::{Destination, Source};
    use super::*;

    /// Of a VM whose disks `a` and `b` are connected on both hosts.
    fn wishes<const N: usize>(ends: [Connection; N], may_have_moved: bool) -> [Wish; N] {
        let mut rest = vec![("a", Source), ("b", Source), ("a", Destination), ("b", Destination)];
        ends.map(|ended| {
            rest.retain(|it| *it != ended);
            wish_without(ended, &rest, &["a", "b"], may_have_moved)
        })
    }

    /// H242.
    #[test]
    fn a_destination_can_give_up_after_its_source_is_fenced() {
        let wish = |ended, rest| wish_without((ended, Destination), rest, &["a", "b"], false);
        assert_eq!([wish("a", &[("b", Destination)]), wish("b", &[])], [Wish::Look, Wish::Abort]);
    }

    #[test]
    fn only_the_sources_last_connection_finishes() {
        assert_eq!(wishes([("a", Source), ("b", Source)], false), [Wish::Look, Wish::Finish]);
    }

    #[test]
    fn any_of_the_destinations_aborts_unless_the_vm_may_have_moved() {
        assert_eq!(wishes([("b", Destination)], false), [Wish::Abort]);
        assert_eq!(
            wishes([("b", Destination), ("a", Destination)], true),
            [Wish::Look, Wish::Abort]
        );
    }

    #[test]
    fn a_disk_that_has_left_both_hosts_decides_nothing() {
        for (last, wish) in [(Source, Wish::Finish), (Destination, Wish::Abort)] {
            let ends = [("a", Source), ("a", Destination), ("b", last)];
            assert_eq!(wishes(ends, false), [Wish::Look, Wish::Look, wish]);
        }
    }

    #[test]
    fn a_disk_that_is_unplugged_before_it_has_arrived_aborts() {
        let rest = [("a", Source), ("a", Destination)];
        assert_eq!(wish_without(("b", Source), &rest, &["a", "b"], false), Wish::Abort);
    }
}
