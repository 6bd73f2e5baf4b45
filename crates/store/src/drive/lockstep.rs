//! A queue with no concurrency, for counting what the store does.

use std::collections::VecDeque;
use std::marker::PhantomData;

use super::{Completion, Device, Operation, Queue, Tag};

/// Does each operation as it is pushed.
pub struct Lockstep<D>(VecDeque<Completion>, PhantomData<D>);

impl<D> Default for Lockstep<D> {
    fn default() -> Self {
        Self(VecDeque::new(), PhantomData)
    }
}

impl<D: Device> Queue for Lockstep<D> {
    type Device = D;

    fn push(&mut self, tag: Tag, device: &D, mut operation: Operation) {
        let result = device.run(&mut operation);
        self.0.push_back(Completion { tag, operation, result });
    }

    fn submit(&mut self) {}

    fn poll(&mut self) -> Option<Completion> {
        self.0.pop_front()
    }
}
