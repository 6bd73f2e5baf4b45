//! The catalog on etcd, for a cluster with several controllers.
//!
//! Concurrent gets share one etcd transaction, and so do concurrent swaps, each nested in it. A
//! swap that is sent again may reach etcd twice, and its first copy may turn up much later. That is
//! safe: whichever copy takes effect changes for good the values that the other expects.

use std::ops::Range;
use std::sync::Arc;

use futures_util::future::join_all;
use tokio::sync::mpsc;

use super::backend::{Backend, CatalogError, Member, Queued, Swap, Value, answer_all, enqueue};
use super::grpc::{Compare, Keys, Members, Operation, Put, Response, Txn};
use super::guard::{Guard, run_key};
use super::rows::{Era, WRITES_MAX};

/// etcd's default limit on a transaction. A nested one gets what its parent leaves over.
const OPERATIONS_MAX: usize = 128;
/// Two more count the run's commits.
const SWAPS_MAX: usize = OPERATIONS_MAX - WRITES_MAX - 2;
/// etcd's default limit on a request is 1.5 MiB. The rest is for the keys' prefixes, and the encoding.
const SHARED_BYTES_MAX: usize = 1 << 20;
const QUEUE_MAX: usize = 1024;

type Get = Queued<String, Option<Value>>;

pub struct Etcd {
    namespace: Arc<Namespace>,
    gets: mpsc::Sender<Get>,
    swaps: mpsc::Sender<Queued<Swap, bool>>,
}

impl Etcd {
    pub fn new(urls: &[String], namespace: &str, tls: rustls::ClientConfig) -> Self {
        let prefix = format!("baton/{namespace}/");
        let members = Members::new(urls, format!("{prefix}damaged-members/"), tls);
        Self::start(Namespace { members: Arc::new(members), prefix, guard: None })
    }

    fn start(namespace: Namespace) -> Self {
        let namespace = Arc::new(namespace);
        let (gets, get_queue) = mpsc::channel(QUEUE_MAX);
        let (swaps, swap_queue) = mpsc::channel(QUEUE_MAX);
        tokio::spawn(namespace.clone().get_in_batches(get_queue));
        tokio::spawn(namespace.clone().swap_in_batches(swap_queue));
        Self { namespace, gets, swaps }
    }
}

#[async_trait::async_trait]
impl Backend for Etcd {
    async fn get(&self, key: String) -> Result<Option<Value>, CatalogError> {
        enqueue(&self.gets, key).await
    }

    async fn range(&self, keys: Range<String>, limit: usize) -> Result<Vec<Value>, CatalogError> {
        let (first, end) = (self.namespace.key(&keys.start), self.namespace.key(&keys.end));
        let get = Operation {
            get: Some(Keys { first, end, limit: limit as u64 }),
            ..Operation::default()
        };
        let responses = self.namespace.transact(vec![get]).await?;
        Ok(responses.into_iter().flat_map(Response::values).collect())
    }

    async fn swap(&self, swap: Swap) -> Result<bool, CatalogError> {
        enqueue(&self.swaps, swap).await
    }

    fn guarded(&self, guard: Arc<Guard>) -> Result<Arc<dyn Backend>, CatalogError> {
        let Namespace { members, prefix, .. } = &*self.namespace;
        let (members, prefix) = (members.clone(), prefix.clone());
        Ok(Arc::new(Self::start(Namespace { members, prefix, guard: Some(guard) })))
    }

    /// etcd counts each key's writes itself, so a late copy of one can't set the count back.
    async fn count(&self, key: String) -> Result<u64, CatalogError> {
        let get = Operation { get: Some(self.namespace.only(&key)), ..Operation::default() };
        Ok(self.namespace.transact(vec![get]).await?[0].version())
    }

    async fn members(&self, names: &[String]) -> Vec<Member> {
        self.namespace.members.poll(names).await
    }
}

struct Namespace {
    members: Arc<Members>,
    prefix: String,
    guard: Option<Arc<Guard>>,
}

impl Namespace {
    /// etcd may be restored, or emptied, under a running controller. So the guard's conditions go
    /// with every request.
    async fn transact(&self, mut success: Vec<Operation>) -> Result<Vec<Response>, CatalogError> {
        let Some(guard) = &self.guard else {
            let done = self.members.transact(Txn { compare: Vec::new(), success }).await?;
            return done.ok_or_else(|| CatalogError::unavailable("etcd has failed no comparison"));
        };
        let pass = guard.pass()?;
        let (count, asked) = (run_key(pass.run), success.len());
        let commits = guard.mark().filter(|mark| mark.run == pass.run).map_or(1, |it| it.commits);
        let compare = vec![
            Compare::equals(self.key(&super::path::<Era>("")), pass.era),
            Compare::version_above(self.key(&count), commits - 1),
        ];
        if success.iter().any(|operation| operation.nested.is_some()) {
            let put = Some(Put { key: self.key(&count), value: b"1".into() });
            success.push(Operation { put, ..Operation::default() });
            success.push(Operation { get: Some(self.only(&count)), ..Operation::default() });
        }
        let done = self.members.transact(Txn { compare, success }).await?;
        let mut responses = done.ok_or_else(|| guard.trip(pass.run))?;
        if let Some(counted) = responses.split_off(asked).last() {
            guard.note(pass.run, counted.version());
        }
        Ok(responses)
    }

    async fn get_in_batches(self: Arc<Self>, mut queue: mpsc::Receiver<Get>) {
        let mut batch = Vec::new();
        while queue.recv_many(&mut batch, OPERATIONS_MAX).await > 0 {
            let get = |call: &Get| Operation {
                get: Some(self.only(&call.question)),
                ..Operation::default()
            };
            let responses = self.transact(batch.iter().map(get).collect()).await;
            let values =
                responses.map(|all| all.into_iter().map(|it| it.values().next()).collect());
            answer_all(std::mem::take(&mut batch), values);
        }
    }

    async fn swap_in_batches(self: Arc<Self>, mut queue: mpsc::Receiver<Queued<Swap, bool>>) {
        let mut batch = Vec::new();
        while queue.recv_many(&mut batch, 8 * SWAPS_MAX).await > 0 {
            // After an outage, etcd must not be kept busy with calls that were given up long ago.
            batch.retain(Queued::is_awaited);
            let groups = independent_groups(std::mem::take(&mut batch));
            join_all(groups.into_iter().map(|group| self.swap_all(group))).await;
        }
    }

    async fn swap_all(&self, group: Vec<Queued<Swap, bool>>) {
        let responses =
            self.transact(group.iter().map(|call| self.nest(&call.question)).collect()).await;
        let succeeded = |response: Response| response.nested.is_some_and(|swap| swap.succeeded);
        answer_all(group, responses.map(|all| all.into_iter().map(succeeded).collect()));
    }

    fn nest(&self, swap: &Swap) -> Operation {
        let compare =
            swap.expected.iter().map(|(key, value)| Compare::equals(self.key(key), value.clone()));
        let success = swap.writes.iter().map(|(key, value)| match value.clone() {
            Some(value) => {
                Operation { put: Some(Put { key: self.key(key), value }), ..Operation::default() }
            }
            None => Operation { delete: Some(self.only(key)), ..Operation::default() },
        });
        let nested = Txn { compare: compare.collect(), success: success.collect() };
        Operation { nested: Some(nested), ..Operation::default() }
    }

    fn only(&self, key: &str) -> Keys {
        Keys { first: self.key(key), ..Keys::default() }
    }

    fn key(&self, key: &str) -> String {
        format!("{}{key}", self.prefix)
    }
}

/// etcd makes all the comparisons of a transaction before any of its writes. So swaps may share
/// one only if none writes a key that another touches.
fn independent_groups(batch: Vec<Queued<Swap, bool>>) -> Vec<Vec<Queued<Swap, bool>>> {
    let disturbs = |a: &Swap, b: &Swap| {
        a.writes.keys().any(|key| b.expected.contains_key(key) || b.writes.contains_key(key))
    };
    let mut groups: Vec<(usize, Vec<Queued<Swap, bool>>)> = Vec::new();
    for call in batch {
        let new = &call.question;
        let rows = new.expected.iter().chain(&new.writes);
        let bytes: usize = rows.map(|(key, it)| key.len() + it.as_ref().map_or(0, Vec::len)).sum();
        let clashes =
            |old: &Queued<Swap, bool>| disturbs(new, &old.question) || disturbs(&old.question, new);
        let has_room = |(held, group): &&mut (usize, Vec<_>)| {
            group.len() < SWAPS_MAX
                && held + bytes <= SHARED_BYTES_MAX
                && !group.iter().any(clashes)
        };
        match groups.iter_mut().find(has_room) {
            Some((held, group)) => {
                *held += bytes;
                group.push(call);
            }
            None => groups.push((bytes, vec![call])),
        }
    }
    groups.into_iter().map(|(_, group)| group).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// H502.
    #[test]
    fn swaps_share_a_request_only_as_far_as_etcd_takes_its_bytes() {
        let swap = |number: usize| {
            let row = || [(number.to_string(), Some(vec![0; 100_000]))].into();
            Queued::unawaited(Swap { expected: row(), writes: row() })
        };
        let groups = independent_groups((0..12).map(swap).collect());
        assert_eq!(Vec::from_iter(groups.iter().map(Vec::len)), [5, 5, 2]);
    }
}
