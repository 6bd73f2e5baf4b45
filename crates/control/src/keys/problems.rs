//! What `status` says about keys.

use std::collections::BTreeSet;

use baton_api::{Problem, Severity};
use baton_net::Trust;
use baton_proto::{Identity, Role};

use crate::catalog::rows::Holding;
use crate::failure::Failure;

const DAY_S: u64 = 24 * 3600;
/// How long before an expiry the warning starts. The alert rules have the same figure.
const NOTICE_S: u64 = 31 * DAY_S;
const NAMED_MAX: usize = 8;

pub fn problems<'a>(
    trust: &Trust,
    holdings: impl Iterator<Item = &'a Holding>,
    revoked: &BTreeSet<Identity>,
    failures: impl Iterator<Item = Failure>,
    now_s: u64,
) -> Vec<Problem> {
    let (gone, members): (Vec<_>, Vec<_>) = holdings.partition(|it| revoked.contains(&it.member));
    let mut problems = Vec::new();
    let mut warn = |message: String, advice: &str| {
        problems.push(Problem { severity: Severity::Warning, message, advice: advice.into() });
    };
    let not_renewed = "A member is renewed once it reaches a controller, and can write to its \
                       `credentials`: see its log, and the controllers' clocks. Revoke one that is \
                       gone for good. I/O goes on meanwhile.";
    if let Some(who) = name_some(&members, |it| (1..=now_s).contains(&it.expires_s)) {
        warn(format!("the certificates of {who} are overdue"), not_renewed);
    }
    if let Some(who) =
        name_some(&members, |it| now_s < it.expires_s && it.expires_s < now_s + NOTICE_S)
    {
        warn(format!("the certificates of {who} expire within a month"), not_renewed);
    }

    let (number, replace) = (trust.newest(), "`baton cert replace-authority`.");
    if trust.expires_s() < now_s + NOTICE_S {
        let when = match trust.expires_s().checked_sub(now_s) {
            Some(left_s) => format!("expires in {} days", left_s / DAY_S),
            None => "has expired".into(),
        };
        warn(format!("authority {number} {when}"), replace);
    }
    if let Some(who) =
        name_some(&gone, |it| it.member.role == Role::Control && it.authority == number)
    {
        let advice = format!("Shut their machines out of etcd, and then {replace}");
        warn(format!("{who} are revoked, but hold the key of authority {number}"), &advice);
    }
    if let Some(who) = name_some(&members, |it| it.authority < trust.oldest()) {
        warn(
            format!("{who} have missed a replacement of the authority, and are shut out"),
            "`baton invite --again` each of them, or revoke those that are gone for good.",
        );
    } else if trust.oldest() != number
        && let Some(who) = name_some(&members, |it| it.is_behind(trust))
    {
        warn(
            format!("authority {} is still accepted, for the sake of {who}", trust.oldest()),
            "Start them, or revoke those that are gone for good. If its key has leaked, \
             `baton cert replace-authority --force` shuts them out at once.",
        );
    }
    let is_lagging =
        |it: &Holding| it.authority >= trust.oldest() && it.trust != trust.fingerprint();
    if trust.oldest() == number
        && let Some(who) = name_some(&members, is_lagging)
    {
        warn(
            format!("{who} still accept another authority than {number}"),
            "They stop once they reach a controller. Revoke those that are gone for good.",
        );
    }
    // They would refuse the controllers' certificates as stale.
    if let Some(who) = name_some(&members, |it| it.trust_version > trust.version()) {
        warn(
            format!("{who} trust an authority that this controller doesn't know"),
            "If this lasts, someone has posed as a controller. Replace the authority, and \
             `baton invite --again` each of them.",
        );
    }
    for failure in failures.take(NAMED_MAX) {
        let advice = match failure {
            Failure::EarlierKey(_) => "It counts as before until then.",
            Failure::Unlisted(_) => {
                "It is refused until then, or until the authority is replaced. If this controller \
                 has been restored, and refuses every node, stop it, empty its catalog, delete \
                 allowlist.json in its `credentials`, start it, and run `baton catalog rebuild`."
            }
            Failure::Unconfirmed => "The old authority is accepted until then.",
            _ => "Its certificate is not renewed until then.",
        };
        warn(failure.to_string(), advice);
    }
    problems
}

/// Such as `2 members (host h1, node n3)`.
fn name_some(holdings: &[&Holding], pick: impl Fn(&Holding) -> bool) -> Option<String> {
    let picked: Vec<_> = holdings.iter().filter(|holding| pick(holding)).collect();
    let named: Vec<_> = picked.iter().take(NAMED_MAX).map(|it| it.member.to_string()).collect();
    let more = if picked.len() > NAMED_MAX { ", …" } else { "" };
    (!picked.is_empty()).then(|| format!("{} members ({}{more})", picked.len(), named.join(", ")))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use baton_net::{Authority, Fingerprint, unix_s};

    use super::*;

    #[test]
    fn a_member_that_has_missed_the_retirement_of_an_authority_is_named() {
        let trust = Authority::generate().unwrap().successor().unwrap().trust();
        let holding = Holding {
            member: Identity::new(Role::Node, "n1"),
            key: Fingerprint::of(b""),
            authority: 2,
            trust: Fingerprint::of(b"both"),
            trust_version: 3,
            expires_s: u64::MAX,
        };
        let found = problems(&trust, [&holding].into_iter(), &[].into(), [].into_iter(), unix_s());
        assert!(found[0].message.ends_with("(node n1) still accept another authority than 2"));
    }

    #[test]
    fn warnings_begin_a_month_before_a_member_or_the_authority_expires() {
        let (start, day) = (unix_s(), Duration::from_secs(DAY_S));
        let trust = Authority::lasting(200 * day).unwrap().trust();
        let holding = Holding {
            member: Identity::new(Role::Host, "h1"),
            key: Fingerprint::of(b""),
            authority: 1,
            trust: trust.fingerprint(),
            trust_version: trust.version(),
            expires_s: start + 100 * DAY_S,
        };
        let on = |day: u64, revoked: &[Identity]| {
            let (revoked, now_s) = (revoked.iter().cloned().collect(), start + day * DAY_S);
            let problems =
                problems(&trust, [&holding].into_iter(), &revoked, [].into_iter(), now_s);
            problems.into_iter().map(|problem| problem.message).collect::<String>()
        };
        let revoked = [holding.member.clone()];
        assert_eq!(on(68, &[]), "");
        assert!(on(70, &[]).ends_with("(host h1) expire within a month"));
        assert!(on(101, &[]).ends_with("(host h1) are overdue"));
        assert_eq!(on(168, &revoked), "");
        assert_eq!(on(170, &revoked), "authority 1 expires in 30 days");
        assert_eq!(on(201, &revoked), "authority 1 has expired");
    }
}
