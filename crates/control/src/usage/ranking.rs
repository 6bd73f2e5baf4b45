//! Makes one list of the hosts' answers.

use std::collections::HashMap;

use baton_api::{NodeSpeed, TopBy, TopRow, Traffic};
use baton_proto::NodeId;
use baton_proto::usage::{Figures, Subject, Usage};

use crate::members::percentiles;

/// Each with its host's name.
type Answers<'a> = Vec<(&'a str, Vec<Usage>)>;

pub fn traffic(figures: Figures) -> Traffic {
    let span_us = f64::from(figures.span_us.max(1));
    Traffic {
        iops: figures.requests as f64 * 1e6 / span_us,
        mib_per_s: figures.bytes as f64 / f64::from(1 << 20) * 1e6 / span_us,
        read_p99_us: figures.read_p99_us.into(),
        write_p99_us: figures.write_p99_us.into(),
        throttled_share: (f64::from(figures.throttled_us) / span_us).min(1.0),
    }
}

/// For the subjects that lie within one host.
pub fn of_hosts(answers: Answers) -> Vec<TopRow> {
    let row = |host: &str, usage: Usage| {
        let (name, attachment, host) = match usage.subject {
            Subject::Volume { name, attachment } => (name, Some(attachment), Some(host.to_owned())),
            Subject::Vm(name) => (name, None, Some(host.to_owned())),
            Subject::Host => (host.to_owned(), None, None),
            Subject::Node(_) => return None,
        };
        Some(TopRow { name, attachment, host, traffic: traffic(usage.figures), storage: None })
    };
    let rows = |(host, all): (_, Vec<_>)| all.into_iter().filter_map(move |it| row(host, it));
    answers.into_iter().flat_map(rows).collect()
}

pub fn of_nodes(answers: Answers, nodes: impl Iterator<Item = (NodeId, NodeSpeed)>) -> Vec<TopRow> {
    let mut parts = HashMap::<_, Vec<_>>::new();
    for usage in answers.into_iter().flat_map(|(_, all)| all) {
        if let Subject::Node(node) = usage.subject {
            parts.entry(node).or_default().push(usage);
        }
    }
    let row = |(node, speed): (_, NodeSpeed)| {
        let (parts, mut sum) = (parts.remove(&node).unwrap_or_default(), Traffic::default());
        for part in parts.iter().map(|it| traffic(it.figures)) {
            sum.iops += part.iops;
            sum.mib_per_s += part.mib_per_s;
            sum.throttled_share = sum.throttled_share.max(part.throttled_share);
        }
        let reads = percentiles(parts.iter().flat_map(|it| &it.times.reads));
        let writes = percentiles(parts.iter().flat_map(|it| &it.times.writes));
        [sum.read_p99_us, sum.write_p99_us] =
            [reads, writes].map(|it| it.map_or(0, |it| it.p99_us));
        TopRow { name: speed.node.clone(), traffic: sum, storage: Some(speed), ..TopRow::default() }
    };
    nodes.map(row).collect()
}

pub fn keep_first(rows: &mut Vec<TopRow>, by: TopBy, limit: usize) {
    let key = |TopRow { traffic, .. }: &TopRow| match by {
        TopBy::Iops => traffic.iops,
        TopBy::Bandwidth => traffic.mib_per_s,
        TopBy::P99 => traffic.read_p99_us.max(traffic.write_p99_us) as f64,
        TopBy::Throttled => traffic.throttled_share,
    };
    rows.sort_unstable_by(|a, b| key(b).total_cmp(&key(a)).then_with(|| a.name.cmp(&b.name)));
    rows.truncate(limit);
}

#[cfg(test)]
mod tests {
    use baton_proto::admin::Latencies;

    use super::*;

    #[test]
    fn a_nodes_p99_is_that_of_all_its_requests_and_not_of_its_worst_host() {
        let part = |time_us, count: u32| Usage {
            subject: Subject::Node(NodeId(1)),
            figures: Figures { span_us: 2_000_000, requests: count.into(), ..Figures::default() },
            times: Latencies { reads: vec![], writes: vec![(time_us, count)] },
        };
        let answers = vec![("h1", vec![part(100, 995)]), ("h2", vec![part(90_000, 5)])];
        let rows = of_nodes(answers, [(NodeId(1), NodeSpeed::default())].into_iter());
        assert_eq!((rows[0].traffic.iops, rows[0].traffic.write_p99_us), (500.0, 100));
    }
}
