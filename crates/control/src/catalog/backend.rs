//! All that the catalog needs of a database.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use tokio::sync::{mpsc, oneshot};

use super::Guard;
pub use crate::failure::CatalogError;

pub type Value = Vec<u8>;

/// Every call is linearizable, and a swap that returns true is durable.
#[async_trait::async_trait]
pub trait Backend: Send + Sync {
    async fn get(&self, key: String) -> Result<Option<Value>, CatalogError>;
    async fn range(&self, keys: Range<String>, limit: usize) -> Result<Vec<Value>, CatalogError>;
    /// Makes the writes if every key holds what is expected, and says whether they all did.
    async fn swap(&self, swap: Swap) -> Result<bool, CatalogError>;
    /// The same data, behind the guard. It counts each batch of swaps under the run's key.
    fn guarded(&self, guard: Arc<Guard>) -> Result<Arc<dyn Backend>, CatalogError>;
    /// The count under a run's key, which is made with the value `1`. It is 0 if there is none.
    async fn count(&self, key: String) -> Result<u64, CatalogError>;
    /// The database's own members that have one of these names. There are none if it doesn't answer.
    async fn members(&self, _names: &[String]) -> Vec<Member> {
        Vec::new()
    }
}

pub struct Member {
    pub name: String,
    pub answers: bool,
    /// It has returned a damaged row to some controller.
    pub is_damaged: bool,
}

/// `None` stands for a key that is absent.
pub struct Swap {
    pub expected: BTreeMap<String, Option<Value>>,
    pub writes: BTreeMap<String, Option<Value>>,
}

/// A call that waits for its turn in a batch.
pub struct Queued<Q, A> {
    pub question: Q,
    answer: oneshot::Sender<Result<A, CatalogError>>,
}

impl<Q, A> Queued<Q, A> {
    #[cfg(test)]
    pub fn unawaited(question: Q) -> Self {
        Self { question, answer: oneshot::channel().0 }
    }

    pub fn is_awaited(&self) -> bool {
        !self.answer.is_closed()
    }
}

pub async fn enqueue<Q, A>(
    queue: &mpsc::Sender<Queued<Q, A>>,
    question: Q,
) -> Result<A, CatalogError> {
    let (answer, answered) = oneshot::channel();
    queue.send(Queued { question, answer }).await.map_err(CatalogError::unavailable)?;
    answered.await.map_err(CatalogError::unavailable)?
}

pub fn answer_all<Q, A>(batch: Vec<Queued<Q, A>>, answers: Result<Vec<A>, CatalogError>) {
    // A caller that has given up no longer listens.
    match answers {
        Ok(answers) => {
            batch.into_iter().zip(answers).for_each(|(call, a)| drop(call.answer.send(Ok(a))));
        }
        Err(error) => batch.into_iter().for_each(|call| drop(call.answer.send(Err(error.clone())))),
    }
}
